# The catalog for clients

**Problem.** psql, pgjdbc and SQLAlchemy read `pg_catalog` with joins, arrays, `regclass` casts and some forty functions.
Their queries were collected first: with `psql -E`, from pgjdbc's constant pool, and by compiling SQLAlchemy's.

| Question | Options | Choice |
|---|---|---|
| Catalog tables | Java for each; SQL views over a few system tables | Views. Five Java tables carry all the data, and a missing column is one line of SQL |
| Catalog functions | Kernels, which would need the catalog on workers; SQL expanded by the binder | SQL. `format_type` is a correlated subquery, which the optimizer makes a join |
| Arrays | A nested vector type; the text form in a string vector; none | Text. No operator, codec or file format changed. The price: arrays are not stored or ordered, and a subscript reads the whole array |
| `regclass` | A type whose output needs the catalog; a cast to the OID, named where it is displayed | The cast |
| Temporary tables | A private store; ordinary tables in a schema named after the coordinator and session | Ordinary tables: transactions and garbage collection apply unchanged, and cleanup is one sweep |

**Wrong guess.** Arrays seemed avoidable, since Wharf has no indexes or constraints. But clients use `unnest`, subscripts
and `array_agg` in queries on those empty tables, which must still bind.
