/**
 * Syntax trees: immutable records with unresolved names. A {@code position} is the 1-based index of
 * a node's token in the parsed text, as error messages report it.
 */
@NullMarked
package io.wharf.sql.ast;

import org.jspecify.annotations.NullMarked;
