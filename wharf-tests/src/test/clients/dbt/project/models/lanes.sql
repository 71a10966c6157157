{{ config(materialized='incremental', incremental_strategy='merge', unique_key='lane',
          indexes=[{'columns': ['lane'], 'unique': true}]) }}
SELECT lane, sum(weight) AS weight, array_agg(id ORDER BY id) AS parcel_ids FROM {{ ref('parcels') }} GROUP BY lane
