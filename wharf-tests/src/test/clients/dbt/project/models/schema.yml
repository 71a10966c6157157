models:
  - name: parcels
    description: Each parcel's last scan
    config:
      contract: {enforced: true}
    columns:
      - {name: id, data_type: integer, description: The parcel, constraints: [{type: primary_key}]}
      - {name: lane, data_type: text, constraints: [{type: not_null}]}
      - {name: weight, data_type: integer}
      - {name: tags, data_type: "text[]"}
  - name: light_lanes
    description: Lanes under 35 kg
    columns:
      - {name: lane, description: The lane, data_tests: [unique, not_null]}
