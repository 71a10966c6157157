{{ config(materialized='materialized_view') }}
SELECT lane FROM {{ ref('lanes') }}
