/**
 * PostgreSQL's text input and output of every type. The entry point is {@link
 * io.wharf.text.TextCodec}.
 */
@NullMarked
package io.wharf.text;

import org.jspecify.annotations.NullMarked;
