parcels:
  target: test
  outputs:
    test: {type: minimal, database: wharf, schema: dbt_parcels, threads: 2}
