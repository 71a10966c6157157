# Symbolic links doubled rows and bypassed the store's guard

**Found by.** Independent model-run tests of the connectors and of the operator's tools.

**Symptom.** A `latest` link made ADD FILES adopt each file twice. Through a link, it also adopted a file of the warehouse, which
VACUUM deleted.

**Cause.** Paths were compared as text.

**Fix.** Listings, adopted locations and the guard also compare real paths. The table still stores the path as spelled, because a
link may lead to another mount on each node.

**Cost.** Up to four path resolutions for each file; not measured.

**Test.** `AdoptedLocationsTest.loadsLinkedFileOnce`, `refusesLinkIntoStore`.
