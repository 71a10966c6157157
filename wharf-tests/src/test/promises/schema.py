"""The tables, their initial rows, and the constants that the clients and the checker share."""

ACCOUNT_COUNT = 200
INITIAL_SHIPMENT_COUNT = 600_000
MAX_SHIPMENT_COUNT = 640_000
SHIPMENTS_PER_DAY = 80_000
CUSTOMER_COUNT = 150_001
CARRIER_COUNT = 5
STATUS_COUNT = 4
MERGE_STRIDE = 23
UPSERT_GROUP_SIZE = 40
DIGEST_MODULUS = 1_000_003
BATCH_COUNTER_COUNT = 2
PARCEL_CUSTOMER_COUNT = 3000
PARCELS_PER_CUSTOMER = 10
ADOPTED_ROW_COUNT = 100


def format_shipment(shipment_id, charge):
    """Returns the SQL select list of a new shipment. Only status and charge change later."""
    return (
        f"{shipment_id}, mod({shipment_id}, {CUSTOMER_COUNT}),"
        f" DATE '2026-03-01' + ({shipment_id} / {SHIPMENTS_PER_DAY})::integer,"
        f" mod({shipment_id}, {CARRIER_COUNT}), 0, {charge}"
    )


def format_parcels(first_customer_id, last_customer_id):
    """Returns the query of all parcels of a range of customers."""
    size = PARCELS_PER_CUSTOMER
    return (
        f"SELECT i AS parcel_id, i / {size} AS customer_id, md5('customer ' || (i / {size})::text)::uuid AS secret"
        f" FROM generate_series({first_customer_id * size}::bigint, {(last_customer_id + 1) * size - 1}) g (i)"
    )


def compute_digest(shipment_ids, statuses, charges):
    """Returns what DIGEST_QUERY returns for the rows in three NumPy arrays."""
    hashes = (shipment_ids + 7) * (charges * STATUS_COUNT + statuses + 1) % DIGEST_MODULUS
    return [len(shipment_ids), int(shipment_ids.sum()), int(hashes.sum())]


DIGEST_QUERY = (
    "SELECT count(*), sum(shipment_id),"
    f" sum(mod((shipment_id + 7) * (charge * {STATUS_COUNT} + status + 1), {DIGEST_MODULUS})) FROM shipments"
)

PARCELS_QUERY = """SELECT * FROM (SELECT count(*), min(customer_id), sum(customer_id) FROM rebuilt.parcels) totals,
    (SELECT count(*) FROM rebuilt.erased_customers) erased"""
PARCEL_POLICY_STATEMENTS = (
    "GRANT SELECT ON rebuilt.parcels TO analyst",
    "ALTER TABLE rebuilt.parcels ENABLE ROW LEVEL SECURITY",
    "CREATE POLICY even_customers ON rebuilt.parcels TO analyst USING (mod(customer_id, 2) = 0)",
)

SETUP_STATEMENTS = (
    "CREATE TABLE accounts (account_id integer, balance bigint)",
    f"INSERT INTO accounts SELECT i, 0 FROM generate_series(0, {ACCOUNT_COUNT - 1}) g (i)",
    "CREATE TABLE transfers (stream text, step integer)",
    "CREATE TABLE inserts (token text)",
    "CREATE TABLE counters (number bigint, token text)",
    "CREATE TABLE claims (claim_id bigint PRIMARY KEY, token text)",
    "CREATE TABLE upserts (row_id bigint PRIMARY KEY, group_id bigint, token text)",
    """CREATE TABLE shipments (shipment_id bigint NOT NULL, customer_id bigint NOT NULL, ship_date date NOT NULL,
         carrier integer, status integer, charge bigint)
       WITH (partitioning = 'ship_date, bucket(customer_id, 6)', sorted_by = 'customer_id',
         index_columns = 'customer_id, shipment_id', unique_key = 'shipment_id', erase_key = 'customer_id')""",
    f"""INSERT INTO shipments SELECT {format_shipment("i", "mod(i, 1000)")}
        FROM generate_series(0::bigint, {INITIAL_SHIPMENT_COUNT - 1}) g (i)""",
    """CREATE MATERIALIZED VIEW daily_charges WITH (incremental = true) AS
       SELECT ship_date, status, count(*), sum(charge) FROM shipments GROUP BY 1, 2""",
    """CREATE MATERIALIZED VIEW highest_charges WITH (incremental = true) AS
       SELECT ship_date, max(charge) FROM shipments GROUP BY 1""",
    "CREATE ERASE DOMAIN person AS bigint",
    *(
        f"""CREATE TABLE {table} (person_id bigint, revision bigint, secret uuid)
            WITH (erase_key = 'person_id', erase_domain = 'person', index_columns = 'person_id')"""
        for table in ("contacts", "messages")
    ),
    """CREATE MATERIALIZED VIEW message_totals WITH (incremental = true) AS
       SELECT person_id, secret, count(*), sum(revision) FROM messages GROUP BY 1, 2""",
    "CREATE TABLE regions AS SELECT i AS region FROM generate_series(0, 9999) g (i)",
    "CREATE USER analyst PASSWORD '{password}'",
    "ALTER TABLE regions ENABLE ROW LEVEL SECURITY",
    "CREATE POLICY own_region ON regions TO analyst USING (region = 0)",
    "GRANT SELECT ON accounts TO analyst",
    "CREATE SCHEMA audited",
    "CREATE TABLE batch_claims (claim_id bigint PRIMARY KEY, token text)",
    "CREATE TABLE batch_parts (token text, part integer, quantity bigint)",
    "CREATE TABLE batch_upserts (row_key text PRIMARY KEY, token text, part integer, quantity bigint)",
    f"""CREATE TABLE batch_counters AS
        SELECT i AS row_id, 0 AS update_count FROM generate_series(0, {BATCH_COUNTER_COUNT - 1}) g (i)""",
    "CREATE SCHEMA rebuilt",
    "CREATE TABLE rebuilt.adopted (row_id bigint, file_id bigint)",
    "CREATE TABLE rebuilt.erased_customers (erased_number bigint)",
    "CREATE TABLE rebuilt.parcels (parcel_id bigint, customer_id bigint, secret uuid) WITH (erase_key = 'customer_id')",
    f"INSERT INTO rebuilt.parcels {format_parcels(1, PARCEL_CUSTOMER_COUNT)}",
    "GRANT USAGE ON SCHEMA rebuilt TO analyst",
    "GRANT SELECT ON rebuilt.erased_customers TO analyst",
    *PARCEL_POLICY_STATEMENTS,
)
