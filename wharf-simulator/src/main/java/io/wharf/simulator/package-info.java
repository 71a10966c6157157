/**
 * A simulated object store: the part of the S3 protocol that Wharf uses, over directories on one or
 * more machines, with injectable latency and faults. It is a test tool: it neither authenticates
 * requests nor replicates objects. An acknowledged write survives a power loss.
 */
@NullMarked
package io.wharf.simulator;

import org.jspecify.annotations.NullMarked;
