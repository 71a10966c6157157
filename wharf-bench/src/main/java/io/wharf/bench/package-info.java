/**
 * The benchmark command and its scenarios. The module reaches an engine through JDBC alone and
 * shares no code with Wharf.
 */
@NullMarked
package io.wharf.bench;

import org.jspecify.annotations.NullMarked;
