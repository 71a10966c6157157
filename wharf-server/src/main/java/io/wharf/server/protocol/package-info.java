/**
 * The server side of PostgreSQL's frontend/backend protocol, version 3.0.
 *
 * <pre>
 * event loop:      socket -> [TLS] -> FrameDecoder -> InboundQueue
 * virtual thread:  InboundQueue -> ClientConnection -> QueryProcessor -> ClientSession
 *                  rows -> RowCodec -> MessageWriter -> socket
 * </pre>
 *
 * <p>Both directions are bounded: the socket is not read while the queue is full, and the writer
 * blocks while its previous buffer is unsent. Output is flushed at Sync, at Flush and when a buffer
 * is full.
 */
@NullMarked
package io.wharf.server.protocol;

import org.jspecify.annotations.NullMarked;
