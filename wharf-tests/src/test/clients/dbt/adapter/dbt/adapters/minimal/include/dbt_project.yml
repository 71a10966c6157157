name: dbt_minimal
