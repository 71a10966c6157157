{{ config(materialized='table', indexes=[{'columns': ['lane'], 'type': 'hash'}, {'columns': ['id'], 'unique': true}]) }}
SELECT id, lane, weight, ARRAY[lane, 'parcel'] AS tags FROM {{ ref('scans') }}
