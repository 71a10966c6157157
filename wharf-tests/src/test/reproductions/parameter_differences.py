"""A `bpchar` parameter, a `real[]` parameter and the `timestamptz` literal of a prepared statement behave as in PostgreSQL."""
from _wire import SYNC, WireClient, encode_bind, encode_execute, encode_parse, encode_query
from harness import IS_CONTROL, Cluster, expect_equal, run_case

BPCHAR, VARCHAR, REAL_ARRAY, DOUBLE_ARRAY = 1042, 1043, 1021, 1022


def fetch_value(client, requests):
    messages = dict(client.exchange_messages(requests + encode_execute() + SYNC))
    return messages["E"] if "E" in messages else messages["D"][0]


def list_failures(port):
    client = WireClient(port)
    client.exchange_messages(encode_query("CREATE TABLE hubs (code char(4), opened_at timestamptz, weights float8[]);"
                                          "INSERT INTO hubs VALUES ('ab', '2026-01-01 00:00+00')"))
    results = [
        ("bpchar parameter", "1", fetch_value(client, encode_parse(
            "SELECT count(*) FROM hubs WHERE code = $1", oids=[VARCHAR if IS_CONTROL else BPCHAR]) + encode_bind(values=[b"ab  "]))),
        ("real[] parameter", "{0.5}", fetch_value(client, encode_parse(
            "UPDATE hubs SET weights = $1 RETURNING weights", oids=[DOUBLE_ARRAY if IS_CONTROL else REAL_ARRAY]) + encode_bind(values=[b"{0.5}"])))]
    client.exchange_messages(encode_parse("SELECT count(*) FROM hubs WHERE opened_at = '2026-01-01'", "s") + SYNC)
    if not IS_CONTROL:
        client.exchange_messages(encode_query("SET TIME ZONE 'Asia/Tokyo'"))
    results.append(("literal of a prepared statement", "1", fetch_value(client, encode_bind("s"))))
    return [f"{name}: expected {expected!r}, got {actual!r}" for name, expected, actual in results if actual != expected]


def check_differences():
    with Cluster(coordinators=1, workers=1) as cluster:
        failures = list_failures(cluster.port)
        print("\n".join(failures))
        expect_equal(len(failures), 0, "failing cases")


if __name__ == "__main__":
    run_case(check_differences)
