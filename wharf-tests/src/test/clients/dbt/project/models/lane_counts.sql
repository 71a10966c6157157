{{ config(materialized='materialized_view') }}
SELECT lane, count(*) AS parcel_count FROM {{ ref('parcels') }} GROUP BY lane
