-- What analysts, dashboards and dbt send to a wide table of shipments. ScriptSuite defines the format.

-- table c
SELECT i AS customer, ['consumer', 'retail', 'industry', 'health', 'public'][(hash(i, 1) % 5)::integer + 1] AS segment
FROM range($rows // 10) r(i);

-- table s
SELECT i AS id, 'TRK' || lpad((i * 7919 % $rows)::varchar, 10, '0') AS tracking,
  floor(pow(hash(i, 2) / 2e19, 2) * ($rows // 10))::bigint AS customer,
  (hash(i * 3) % 200)::integer AS origin, (hash(i * 3 + 1) % 200)::integer AS destination,
  ['created', 'picked', 'in_transit', 'delivered', 'delivered', 'returned'][(hash(i * 5) % 6)::integer + 1] AS status,
  created::date AS ship_date, created AT TIME ZONE 'UTC' AS created,
  CASE WHEN hash(i * 7) % 10 > 0 THEN (created + to_seconds((hash(i * 11) % 500000)::bigint)) AT TIME ZONE 'UTC' END AS delivered,
  ['Europe/Berlin', 'America/New_York', 'Asia/Kolkata', 'UTC'][(hash(i * 13) % 4)::integer + 1] AS tz,
  (hash(i * 17) % 50000 / 100)::decimal(12, 2) AS charge, (100 + hash(i * 19) % 2000000) / 1000 AS weight,
  '{"carrier":"' || ['road', 'rail', 'air', 'sea', 'courier'][(hash(i * 23) % 5)::integer + 1] || '","priority":' || hash(i * 29) % 4
    || ',"fragile":' || (hash(i * 31) % 2 = 0) || '}' AS attrs
FROM (
  SELECT i, TIMESTAMP '2026-01-01' + to_microseconds(i * (31449600000000 // $rows) + (hash(i, 3) % 86400000000)::bigint) AS created
  FROM range($rows) r(i));

-- statement dashboard
select status,count(*),sum(charge) from s where ship_date>='2026-12-01' group by 1 order by 1;

-- statement point_id
select tracking from s where id=77777;

-- statement point_tracking
select id from s where tracking='TRK0000012345';

-- statement preview
select count(*) from (select * from s limit 1000) x;

-- statement join_segment
select segment,sum(charge) from s join c using(customer) group by 1 order by 1;

-- statement count_distinct
select origin,count(distinct customer) from s group by 1 order by 1;

-- statement approx_distinct
select round(log(approx_count_distinct(customer)::float8)), round(log(approx_count_distinct(tracking)::float8)) from s;

-- statement approx_by_lane
select count(*), min(n)>0 from (select origin,destination,approx_count_distinct(customer) n from s group by 1,2) x;

-- statement grafana_time_group
select floor(extract(epoch from created)/3600)*3600 t,count(*) from s group by 1 order by 1;

-- statement month_trunc
select date_trunc('month',ship_date)::date,sum(charge) from s group by 1 order by 1;

-- statement extract_year_month
select extract(year from ship_date), extract(month from ship_date),sum(charge) from s group by 1,2 order by 1,2;

-- statement to_char_month
select to_char(ship_date,'YYYY-MM'),sum(charge) from s group by 1 order by 1;
-- duckdb to_char_month
select strftime(ship_date,'%Y-%m'),sum(charge) from s group by 1 order by 1;

-- statement local_day
select (created at time zone 'Europe/Berlin')::date,count(*) from s group by 1 order by 1;

-- statement zone_column
select extract(hour from created at time zone tz),count(*) from s group by 1 order by 1;

-- statement transit_hours
select origin,avg(extract(epoch from delivered-created)/3600) from s group by 1 order by 1;

-- statement transit_p95
select status,percentile_cont(0.95) within group(order by weight) from s group by 1 order by 1;

-- statement global_median
select percentile_cont(0.5) within group(order by weight) from s;

-- statement numeric_divide
select sum(charge/1.19) from s;

-- statement round_float_numeric
select sum(round(weight::numeric,2)) from s;

-- statement charge_per_kg
select avg(charge/weight::numeric) from s;

-- statement json_by_regex
select substring(attrs from '"carrier":"([^"]*)"'),count(*) from s group by 1 order by 1;
-- duckdb json_by_regex
select regexp_extract(attrs,'"carrier":"([^"]*)"',1),count(*) from s group by 1 order by 1;

-- statement unnest_split
select t,count(*) from (select unnest(string_to_array(attrs,',')) t from s) x group by 1 order by 1;

-- statement funnel
select count(a),count(*) filter(where b>a),count(*) filter(where b>a and c>b) from (select customer,min(created) filter(where status='created') a,min(created) filter(where status='picked') b,min(created) filter(where status='delivered') c from s group by 1) x;

-- statement sessions
select count(*) from (select ship_date-lag(ship_date) over(partition by customer order by id) g from s) x where g>30;

-- statement cohort
with f as (select customer,min(ship_date) d from s group by 1) select (ship_date-d)-(ship_date-d)%30,count(distinct customer) from s join f using(customer) group by 1 order by 1;

-- statement latest_row
select sum(charge) from (select charge,row_number() over(partition by customer order by id desc) r from s) x where r=1;

-- statement path_string_agg
select p,count(*) from (select string_agg(status,'>' order by id) p from s group by customer) x group by 1 order by 2 desc,1 limit 5;

-- statement max_by_array_agg
select p,count(*) from (select (array_agg(status order by id desc))[1] p from s group by customer) x group by 1 order by 1;
-- duckdb max_by_array_agg
select p,count(*) from (select max_by(status,id) p from s group by customer) x group by 1 order by 1;

-- statement mode
select count(m) from (select mode() within group(order by destination) m from s group by origin) x;

-- statement running_total
select max(t) from (select sum(charge) over(order by id) t from s) x;

-- statement ntile
select n,max(charge) from (select charge,ntile(10) over(order by charge) n from s) x group by 1 order by 1;

-- statement share_of_total
select max(p) from (select charge/sum(charge) over() p from s) x;

-- statement dbt_unique_test
select count(*) from (select tracking from s group by 1 having count(*)>1) x;

-- statement dbt_surrogate_key
select max(md5(coalesce(cast(id as text),'')||'-'||coalesce(cast(ship_date as text),''))) from s;

-- statement ilike
select count(*) from s where tracking ilike '%trk00012%';

-- statement rollup
select origin,status,count(*),sum(charge) from s group by rollup(1,2) order by 1,2;

-- statement or_join
select count(*) from s join (select distinct origin h from s) h on s.origin=h.h or s.destination=h.h;

-- statement in_transit_by_day
select d,count(*) from (select distinct ship_date d from s) k join s on d between ship_date and ship_date+origin%5 group by 1 order by 1;

-- statement random_sample
select count(*) from (select * from s order by random() limit 1000) x;

-- statement recursive_tree
with recursive r(customer,depth) as (select 1::bigint,0 union all select c.customer,depth+1 from c join r on c.customer>>1=r.customer) select depth,count(*) from r group by 1 order by 1;

-- statement recursive_calendar
with recursive r(d) as (select date '2020-01-01' union all select d+1 from r where d<date '2029-12-31') select count(*) from r;

-- statement recursive_routes
with recursive r(hub) as (select 0 union select destination from r join s on origin=hub where charge<1) select count(*) from r;

-- statement max_by
select latest,count(*) from (select max_by(status,id) latest from s group by customer) x group by 1 order by 1;

-- statement count_if
select origin,count_if(charge>100) from s group by 1 order by 1;

-- statement approx_percentile
select origin,round(approx_percentile(weight,0.95)/100) from s group by 1 order by 1;

-- duckdb approx_percentile
select origin,round(approx_quantile(weight,0.95)/100) from s group by 1 order by 1;

-- statement try_cast
select count(try_cast(substr(tracking,case when id%10=0 then 3 else 4 end) as integer)) from s;

-- statement regexp_match
select (regexp_match(attrs,'"carrier":"(\w+)"'))[1],count(*) from s group by 1 order by 1;

-- duckdb regexp_match
select regexp_extract(attrs,'"carrier":"(\w+)"',1),count(*) from s group by 1 order by 1;

-- statement distinct_pairs
select count(distinct (origin,destination)) from s;

-- statement table_sample
select round(avg(weight)/100) from s tablesample bernoulli (1);

-- duckdb table_sample
select round(avg(weight)/100) from s tablesample bernoulli (1 percent);

-- statement deep_offset
select id from s order by charge,id limit 10 offset 90000;

-- statement drop_changes
drop table if exists changes;

-- statement stage_changes
create table changes as select * from s where id%100=7;

-- statement merge_changes
merge into s using changes n on s.id=n.id when matched then update set charge=n.charge+1, status='delivered';

-- statement delete_by_key
delete from s where id in (select id from changes);

-- statement insert_changes
insert into s select * from changes;

-- statement delete_by_two_keys
delete from s where (id,ship_date) in (select id,ship_date from changes);

-- statement reinsert_changes
insert into s select * from changes;

-- statement update_all
update s set charge=charge+0.01;

-- statement checksum
select status,count(*),sum(id),sum(charge) from s group by 1 order by 1;
