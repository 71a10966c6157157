"""ADD FILES fills the wrong column of a copy, if RENAME COLUMN moved the name in the copy's source or staging table.

Control: the copying statement moves the name, and ADD FILES refuses the file.
"""
from _files import try_statement, write_parquet
from _store_tools import Nodes, create_directory, fetch_rows
from harness import IS_CONTROL, expect_equal, run_case

COPY = (["INSERT INTO sales SELECT id, 2 * price, price FROM staging"] if IS_CONTROL else
        ["ALTER TABLE staging RENAME COLUMN price TO net", "INSERT INTO sales (id, net) SELECT id, net FROM staging"])


def check_adoption() -> None:
    with create_directory() as directory, Nodes(directory) as nodes:
        nodes.start_node("coordinator", 0, directory / "store")
        connection = nodes.connect()
        add_files = f"ALTER TABLE {{}} ADD FILES '{directory / 'lake'}/{{}}.parquet'"
        write_parquet(directory / "lake/monday.parquet", {"id": [1], "price": [10]})
        write_parquet(directory / "lake/tuesday.parquet", {"id": [2], "price": [20]})
        for statement in ["CREATE TABLE staging (id bigint, price bigint)", add_files.format("staging", "monday"),
                          "CREATE TABLE sales (id bigint, price bigint, net bigint)", *COPY]:
            connection.execute(statement)
        try_statement(connection, add_files.format("sales", "tuesday"))
        expect_equal(fetch_rows(connection, "SELECT * FROM sales WHERE net IS NULL"), [], "rows whose value is in the wrong column")


run_case(check_adoption)
