/**
 * A lexer and a recursive-descent parser for PostgreSQL's dialect. {@link
 * io.wharf.sql.parser.Parser} is the entry point; each grammar area has its own class, and all of
 * them read one token stream.
 */
@NullMarked
package io.wharf.sql.parser;

import org.jspecify.annotations.NullMarked;
