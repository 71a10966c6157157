SELECT lane, parcel_ids FROM {{ ref('lanes') }} WHERE weight < 35
