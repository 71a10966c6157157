"""A cursor that was declared before an ERASE must not return the erased row. Control: it is declared afterward."""
from _store_tools import Nodes, create_directory
from harness import IS_CONTROL, expect_equal, run_case

ERASE = "ERASE FROM t WHERE id = 1"


def check_cursor() -> None:
    with create_directory() as directory, Nodes(directory) as nodes:
        nodes.start_node("coordinator", 0, directory / "store")
        with nodes.connect() as reader, nodes.connect() as eraser:
            eraser.execute("CREATE TABLE t WITH (erase_key = 'id') AS SELECT 1 AS id")
            if IS_CONTROL:
                eraser.execute(ERASE)
            reader.execute("DECLARE c CURSOR WITH HOLD FOR TABLE t")
            eraser.execute(ERASE)
            expect_equal(reader.execute("FETCH ALL FROM c").fetchall(), [], "rows of the cursor after the ERASE")


run_case(check_cursor)
