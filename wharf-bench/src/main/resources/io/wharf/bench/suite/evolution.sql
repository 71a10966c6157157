-- Schema changes and the scans after them. DuckDB has no partitions, so it writes plain copies,
-- and makes another change of its catalog. ScriptSuite defines the format.

-- table parcels
SELECT i AS id, (hash(i, 1) % ($rows // 10))::integer AS customer, (hash(i * 3) % 20)::integer AS region,
  (hash(i * 5) % 1000)::integer AS quantity, (hash(i * 7) % 50000 / 100)::decimal(12, 2) AS charge,
  TIMESTAMP '2026-01-01' + to_seconds((hash(i * 11) % 172800)::bigint) AS created
FROM range($rows) r(i);

-- statement copy
create table t as select * from parcels;

-- statement scan_before
select region,sum(quantity),sum(charge) from t where charge>100 group by 1 order by 1;

-- statement widen_integer
alter table t alter quantity type bigint;

-- statement widen_numeric
alter table t alter charge type numeric(18,2);

-- statement scan_widened
select region,sum(quantity),sum(charge) from t where charge>100 group by 1 order by 1;

-- statement widen_numeric_128
alter table t alter charge type numeric(30,2);

-- statement first_scan_128
select region,sum(quantity),sum(charge) from t where charge>100 group by 1 order by 1;

-- statement scan_128
select region,sum(quantity),sum(charge) from t where charge>100 group by 1 order by 1;

-- statement add_default
alter table t add column channel varchar default 'web';

-- statement scan_default
select channel,region,count(*) from t group by 1,2 order by 1,2;

-- statement set_not_null
alter table t alter customer set not null;

-- statement set_partitioning
alter table t set (partitioning='hour(created)');

-- duckdb set_partitioning
alter table t alter customer drop default;

-- statement drop
drop table t;

-- statement write_buckets
create table t with (partitioning='bucket(customer, 16)') as select * from parcels;

-- duckdb write_buckets
create table t as select * from parcels;

-- statement first_scan_bucket
select count(*),sum(charge) from t where customer=77;

-- statement drop_buckets
drop table t;

-- statement write_hours
create table t with (partitioning='hour(created)') as select * from parcels;

-- duckdb write_hours
create table t as select * from parcels;

-- statement first_scan_hour
select count(*),sum(charge) from t where created>='2026-01-01 07:00' and created<'2026-01-01 08:00';

-- statement drop_hours
drop table t;
