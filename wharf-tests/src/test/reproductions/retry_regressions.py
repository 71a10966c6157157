"""A resent autocommit batch must leave 3 rows. Its keyless transactions repeat unless they are pipelined, a limit in docs/guarantees.md. --control sends no retry."""
import time
from harness import *
def check_retries():
  with Cluster(coordinators=1,workers=1) as cluster:
    admin=cluster.connect(); counts={}
    for mode in ("sequential","pipeline","delayed_pipeline"):
      admin.execute(f"CREATE TABLE {mode} (id int)")
      key=f"SET LOCAL wharf.idempotency_key='{mode}'"; inserts=[f"INSERT INTO {mode} VALUES ({i})" for i in range(3)]
      for _ in range(1 if IS_CONTROL else 2):
        c=cluster.connect()
        try:
          if mode=="sequential":
            for sql in [key+";"+inserts[0]]+inserts[1:]: c.execute(sql)
          else:
            p=c.pgconn; p.enter_pipeline_mode(); p.send_query_params(key.encode(),None)
            for sql in inserts:
              p.send_query_params(sql.encode(),None); p.pipeline_sync(); p.flush()
              if mode!="pipeline": time.sleep(.1)
            time.sleep(.8)
        except psycopg.Error as e: print(mode,e.sqlstate)
      counts[mode]=admin.execute(f"SELECT count(*) FROM {mode}").fetchone()[0]
    expect_equal(counts,dict.fromkeys(counts,3),"row counts")
run_case(check_retries)
