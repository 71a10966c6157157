"""CSV COPY drops records with no error, notice or entry in system.rejected_rows."""
import psycopg

from harness import IS_CONTROL, Cluster, expect_equal, run_case

CASES = [(b"id,note\n1,\n2,\n3,\n4,x\n" if IS_CONTROL else b"1,\n2,\n3,\nid,note\n4,x\n", 4),
         (b"id,note\n1,x\n2,\n" if IS_CONTROL else b"id,note\n1,x\n,\n", 2)]


def check_skipped_rows() -> None:
    failure_count = 0
    with Cluster(coordinators=1, workers=1) as cluster, cluster.connect() as connection:
        notices: list = []
        connection.add_notice_handler(notices.append)
        for index, (content, record_count) in enumerate(CASES):
            connection.execute(f"CREATE TABLE t{index} (id bigint NOT NULL, note text)")
            notices.clear()
            cursor = connection.cursor()
            try:
                with cursor.copy(f"COPY t{index} FROM STDIN (FORMAT csv, HEADER)") as copy:
                    copy.write(content)
            except (psycopg.DataError, psycopg.IntegrityError) as error:
                print(f"refused: {error}")
                continue
            if cursor.rowcount != record_count and not notices:
                failure_count += 1
                print(f"{content!r}: expected {record_count} rows, got {cursor.rowcount} and no notice")
    expect_equal(failure_count, 0, "failing cases")


run_case(check_skipped_rows)
