-- Parcels with a JSON document, arrays, a struct, a map and a list of structs. ScriptSuite defines the format.

-- table parcels
SELECT i AS parcel_id, (hash(i, 1) % 2000)::integer AS hub,
  json_object('carrier', 'carrier-' || hash(i, 2) % 40, 'fragile', hash(i, 3) % 9 = 0, 'reference', left(md5(i::varchar), 12),
    'size', {'length': hash(i, 4) % 200, 'width': hash(i, 5) % 80},
    'route', ['hub-' || hash(i * 8 + n, 6) % 300 FOR n IN range((1 + hash(i, 7) % 4)::integer)]) AS attributes,
  ['tag-' || hash(i * 8 + n, 8) % 200 FOR n IN range((hash(i, 9) % 6)::integer)] AS tags,
  [(hash(i * 8 + n, 10) % 10000)::integer FOR n IN range((hash(i, 11) % 9)::integer)] AS readings,
  {'street': hash(i, 12) % 900 || ' Street ' || hash(i, 13) % 5000, 'city': 'city-' || hash(i, 14) % 1000,
    'zip': (hash(i, 15) % 99999)::integer} AS address,
  MAP {'service': 'service-' || hash(i, 16) % 6, 'account': 'account-' || hash(i, 17) % 50000} AS labels,
  [{'sku': 'sku-' || hash(i * 8 + n, 18) % 3000, 'price': (hash(i * 8 + n, 19) % 50000 / 100)::decimal(9, 2)}
    FOR n IN range((1 + hash(i, 20) % 3)::integer)] AS items
FROM range($rows) r(i);

-- statement json_field
SELECT attributes ->> 'carrier', count(*) FROM parcels GROUP BY 1;

-- statement json_path_sum
SELECT sum((attributes -> 'size' ->> 'length')::integer) FROM parcels;

-- duckdb json_path_sum
SELECT sum((attributes ->> '$.size.length')::integer) FROM parcels;

-- statement json_contains
SELECT count(*) FROM parcels WHERE attributes @> '{"carrier": "carrier-7", "fragile": true}';

-- duckdb json_contains
SELECT count(*) FROM parcels WHERE json_contains(attributes, '{"carrier": "carrier-7", "fragile": true}');

-- statement json_elements
SELECT stop, count(*) FROM parcels, jsonb_array_elements_text(attributes -> 'route') stop GROUP BY 1;

-- duckdb json_elements
SELECT stop, count(*) FROM (SELECT unnest(attributes ->> '$.route[*]') AS stop FROM parcels) GROUP BY 1;

-- statement json_group
SELECT count(DISTINCT attributes -> 'size') FROM parcels;

-- statement json_parse
SELECT count(replace(attributes::text, 'hub', 'depot')::jsonb) FROM parcels;

-- duckdb json_parse
SELECT count(json(replace(attributes::text, 'hub', 'depot'))) FROM parcels;

-- statement json_build
SELECT count(jsonb_build_object('parcel', parcel_id, 'hub', hub, 'tags', tags)) FROM parcels;

-- duckdb json_build
SELECT count(json_object('parcel', parcel_id, 'hub', hub, 'tags', tags)) FROM parcels;

-- statement json_aggregate
SELECT sum(jsonb_array_length(ids)) FROM (SELECT jsonb_agg(parcel_id) AS ids FROM parcels GROUP BY hub) s;

-- duckdb json_aggregate
SELECT sum(json_array_length(ids)) FROM (SELECT json_group_array(parcel_id) AS ids FROM parcels GROUP BY hub) s;

-- statement array_any
SELECT count(*) FROM parcels WHERE 'tag-7' = ANY (tags);

-- duckdb array_any
SELECT count(*) FROM parcels WHERE list_contains(tags, 'tag-7');

-- statement array_overlap
SELECT count(*) FROM parcels WHERE readings && ARRAY[5, 50, 500];

-- statement array_length
SELECT sum(cardinality(readings)), sum(readings[1]) FROM parcels;

-- duckdb array_length
SELECT sum(len(readings)), sum(readings[1]) FROM parcels;

-- statement unnest_strings
SELECT tag, count(*) FROM parcels, unnest(tags) tag GROUP BY 1;

-- duckdb unnest_strings
SELECT tag, count(*) FROM (SELECT unnest(tags) AS tag FROM parcels) GROUP BY 1;

-- statement unnest_integers
SELECT hub, sum(reading) FROM (SELECT hub, unnest(readings) AS reading FROM parcels) s GROUP BY 1;

-- statement array_order
SELECT parcel_id FROM parcels ORDER BY readings DESC, parcel_id LIMIT 10;

-- statement row_field
SELECT (address).city, sum((address).zip) FROM parcels GROUP BY 1;

-- statement map_lookup
SELECT labels ->> 'service', count(*) FROM parcels GROUP BY 1;

-- duckdb map_lookup
SELECT labels['service'], count(*) FROM parcels GROUP BY 1;

-- statement unnest_rows
SELECT (item).sku, sum((item).price) FROM (SELECT unnest(items) AS item FROM parcels) s GROUP BY 1;

-- statement point_lookup
SELECT (address).street, tags[1], attributes ->> 'reference' FROM parcels WHERE parcel_id = 77777;

-- statement update_array
UPDATE parcels SET tags = array_append(tags[1:2], 'held') WHERE parcel_id % 100 = 0;

-- statement copy_table
CREATE TABLE parcel_copies AS SELECT * FROM parcels;

-- statement drop_copy
DROP TABLE parcel_copies;
