# Throttling by the object store

With the SDK's three attempts and 20% of requests throttled, one request in 125 fails, so a write of 365 files nearly
always failed. A second of throttling also looked like a network partition, and calls were relayed through every coordinator.

A higher attempt count in the SDK's strategy was not tried: it would also delay the error for an unreachable endpoint.
`S3RetryStrategy` instead retries only throttling and server errors, for 55 s, with full jitter from 20 ms to 2 s.

| Requests throttled | Write of 365 partitions | Cold scan |
|---|--:|--:|
| 20% | 3.8 s | 4.8 s |
| 30% | 4.3 s | 5.8 s |

These are single runs against the simulated store, with two workers on a loaded machine.

The SDK sleeps between attempts without regard to the task, so a canceled task retried for the whole 55 s. The strategy now sleeps itself, and polls the
check that `CancellationScope` carries. Interrupting the thread was rejected, because that closes the file channels which tasks share.

New names start with two random hexadecimal digits. They are not a directory, because S3 partitions by any key prefix, and a
directory store would have to create and sync 256 directories for each table. The effect on Amazon S3 is not measured.
