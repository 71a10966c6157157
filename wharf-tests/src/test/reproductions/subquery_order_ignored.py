"""The ORDER BY of a WITH query or a subquery is silently dropped if the query is used twice, or is correlated."""
from _cases import SqlCase, check_cases
from harness import run_case

SETUP_STATEMENTS = [
    "CREATE TABLE customers AS SELECT id FROM generate_series(1, 100) id",
    "CREATE TABLE orders AS SELECT id, 1 + (id - 1) / 3 AS customer_id, id * 37 % 101 + id % 7 AS amount"
    " FROM generate_series(1, 300) id",
]
RANKED = ("WITH ranked AS (SELECT customer_id, sum(amount) AS total FROM orders GROUP BY customer_id"
          " ORDER BY total DESC, customer_id) ")
TOTALS = {customer_id: sum(order_id * 37 % 101 + order_id % 7 for order_id in range(3 * customer_id - 2, 3 * customer_id + 1))
          for customer_id in range(1, 101)}
TOP_ROWS = sorted(TOTALS.items(), key=lambda row: (-row[1], row[0]))[:3]
CASES = [
    SqlCase(RANKED + "SELECT customer_id, total, (SELECT sum(total) FROM ranked) FROM ranked LIMIT 3",
            RANKED + "SELECT customer_id, total, (SELECT sum(amount) FROM orders) FROM ranked ORDER BY 2 DESC, 1 LIMIT 3",
            [(*row, sum(TOTALS.values())) for row in TOP_ROWS]),
    SqlCase(RANKED + "SELECT (SELECT customer_id FROM ranked LIMIT 1), (SELECT total FROM ranked LIMIT 1)",
            RANKED + "SELECT customer_id, total FROM ranked LIMIT 1",
            TOP_ROWS[:1]),
    SqlCase("SELECT (SELECT jsonb_agg(s.id) FROM (SELECT id FROM orders WHERE customer_id = c.id ORDER BY id DESC) s)"
            " FROM customers c WHERE c.id = 2",
            "SELECT (SELECT jsonb_agg(s.id) FROM (SELECT id FROM orders WHERE customer_id = 2 ORDER BY id DESC) s)",
            [([6, 5, 4],)]),
    SqlCase("SELECT ids FROM customers c, LATERAL (SELECT string_agg(id::text, ',') AS ids"
            " FROM (SELECT id FROM orders WHERE customer_id = c.id ORDER BY id DESC) s) lists WHERE c.id = 2",
            "SELECT string_agg(id::text, ',') FROM (SELECT id FROM orders WHERE customer_id = 2 ORDER BY id DESC) s",
            [("6,5,4",)]),
    SqlCase("SELECT DISTINCT ON (customer_id) customer_id, id"
            " FROM (SELECT * FROM orders WHERE customer_id = 2 ORDER BY customer_id, id DESC) s",
            "SELECT DISTINCT ON (customer_id) customer_id, id FROM orders WHERE customer_id = 2 ORDER BY customer_id, id DESC",
            [(2, 6)]),
]

if __name__ == "__main__":
    run_case(lambda: check_cases(SETUP_STATEMENTS, CASES))
