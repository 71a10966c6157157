# Open bugs under load, at scale and between concurrent writers

- **Found by:** independent model-run tests of limits, access control, transactions, execution, the operator's tools and ordinary use.
- **State:** not fixed, and no fix was attempted: wrong answers and lost data came first. None of these tests saw either. Most causes come from reading the code, and are unconfirmed.
- **Tests:** the scripts are in [wharf-tests/src/test/reproductions](../../wharf-tests/src/test/reproductions). CI expects each to fail, except those in `manual/`, whose outcome depends on timing or which need minutes.

## A valid statement fails

| Symptom | Suspected cause | Script |
|---|---|---|
