/**
 * A coordinator's HTTP port. {@link io.wharf.server.http.HttpServer} authenticates each request and
 * passes it to the first matching {@link io.wharf.server.http.Route}, on a virtual thread.
 */
@NullMarked
package io.wharf.server.http;

import org.jspecify.annotations.NullMarked;
