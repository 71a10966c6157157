# LDAP logins and CREATEROLE

## Problem

Every user needed a local password, and a superuser to create it. A company with 500 analysts accepts neither.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Which library? | JNDI; Apache Directory API; UnboundID LDAP SDK | UnboundID. It is one jar without dependencies, builds filters from values, and has StartTLS and the check of host names. |
| Who uses the directory? | Rules by address and name, as in `pg_hba.conf`; a fallback after a wrong local password; an attribute of the role | The attribute, and every unknown name. A fallback would let a directory user named `wharf` become the superuser. |
| Where are the memberships? | In the session only; in the log | In the log. Privileges, policies, commit validation and `pg_has_role` then need no second source. A login that changes nothing commits nothing. |
| How is a name matched? | As the directory does; exactly | Exactly, against the entry's only value in lower case. The directory ignores case and trailing spaces, so `Carol` would get a second role, without the `NOLOGIN` or the restrictive policy of `carol`. |
| Does HTTP ask the directory for each request? | Yes; once a minute | Once a minute, against a salted verifier in memory. The console sends a request every second. |
| What may CREATEROLE do? | Manage every role but superusers, as before PostgreSQL 16; only roles with the admin option | The latter. The former can grant itself any group. |
| Where is the admin option stored? | On the manager; on the managed role | On the managed role, so that two concurrent CREATE ROLE statements of one manager do not conflict. |

Only a superuser may set `LDAP`. At first a manager who had the attribute could pass it on, like any other. That manager could then create the role of a future
user, wait until the directory had put it into a group, and grant it to themselves.

`LdapLoginTest` starts OpenLDAP, configured to refuse everything without TLS and to accept a bind with an empty password as anonymous, as some servers do.
