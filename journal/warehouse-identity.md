# Warehouse identity

A worker with a mistyped `--store` joined a cluster and wrote acknowledged rows where no one could read them. After a restore, running workers
identified a deleted set by its file id and cardinality, which holds only within one history, and returned a deleted row.

| Question | Options | Choice |
|---|---|---|
| How caches are scoped | A warehouse id in every key; a registry that clears each cache; a new `Node` for each warehouse | The last. The other two depend on every future cache remembering to take part |
| What a worker does after a restore | Exit, and let a supervisor restart it; reopen itself | It reopens. An exit would race with `cluster start`, which restarts only the nodes that are already down |
| When it rereads the id | Periodically; only while no coordinator probes it | The second, so that an idle cluster makes no store request. A directory can be unmounted under a node, so it is also checked around each write |
| How the protocol is versioned | A number that someone increases; a hash of the jars; a hash of each message's records | A number for the handshake and the frames, and the last for messages. A hash of the jars would refuse builds that differ only in a comment |

The hash of the records does not cover a change in the meaning of a `byte[]`, such as a page's encoding. That needs a new protocol version.
