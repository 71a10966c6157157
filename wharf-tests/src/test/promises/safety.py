"""Checks of the promises that must hold under any fault.

Each check is a generator that yields (event, violation) for every event that it examines, where
violation is None if the event keeps the promise.
"""

import bisect
import collections
import itertools
import math

import numpy

import schema
from history import get_latest_effect_time, get_reported_commit
from models import PersonModel, ShipmentModel


def compare_values(actual, expected):
    return None if actual == expected else f"got {str(actual)[:300]}, expected {str(expected)[:300]}"


class RunningMaximum:
    """Returns the greatest value among (time, value) pairs up to a time."""

    def __init__(self, pairs, default=0):
        pairs = sorted(pairs)
        self.times = [time for time, _ in pairs]
        self.maxima = list(itertools.accumulate((value for _, value in pairs), max, initial=default))

    def get_maximum(self, time):
        return self.maxima[bisect.bisect_left(self.times, time)]


class Ledger:
    """The transfers of each stream. A snapshot must hold a prefix of every stream."""

    def __init__(self, history):
        self.attempts = collections.defaultdict(list)
        for event in history.get_events("transfer"):
            self.attempts[event["stream"], event["step"]].append(event)
        self.streams = sorted({stream for stream, _ in self.attempts})
        self.balances = {stream: [numpy.zeros(schema.ACCOUNT_COUNT, numpy.int64)] for stream in self.streams}
        for (stream, _), (request, *_) in sorted(self.attempts.items()):
            balances = self.balances[stream][-1].copy()
            balances[request["source"]] -= request["amount"]
            balances[request["target"]] += request["amount"]
            self.balances[stream].append(balances)

    def get_lengths(self, rows):
        counts = {stream: count for stream, count, _ in rows}
        return numpy.array([counts.get(stream, 0) for stream in self.streams])

    def find_violation(self, rows):
        expected = numpy.zeros(schema.ACCOUNT_COUNT, numpy.int64)
        for stream, count, step_sum in rows:
            if stream is not None:
                if count >= len(self.balances.get(stream, ())) or step_sum != count * (count + 1) // 2:
                    return f"the {count} transfers of stream {stream} are not a prefix of it"
                expected += self.balances[stream][count]
        return compare_values(
            sorted(row[1:] for row in rows if row[0] is None), [list(row) for row in enumerate(expected.tolist())]
        )


def check_ledger_snapshots(history):
    """Each read has whole transactions, each once, and the reads are states of one serial order."""
    ledger = Ledger(history)
    reads = [(ledger.get_lengths(read["result"]), read) for read in history.get_successes("ledger_read")]
    previous_lengths = 0
    for lengths, read in sorted(reads, key=lambda pair: pair[0].sum()):
        is_ordered = (lengths >= previous_lengths).all()
        yield (
            read,
            ledger.find_violation(read["result"])
            or (None if is_ordered else "two reads each lack a transfer of the other"),
        )
        previous_lengths = lengths


def check_ledger_real_time(history):
    """A read has every transfer that was acknowledged or read before it, and none that was refused."""
    ledger = Ledger(history)
    stream_indexes = {stream: index for index, stream in enumerate(ledger.streams)}
    commits = {commit.request["key"]: commit for commit in history.get_commits("transfer")}
    points = []
    for (stream, step), attempts in ledger.attempts.items():
        if "key" in attempts[0]:
            commit = commits.get(attempts[0]["key"])
            start, end = (commit.start, commit.end) if commit else (math.inf, math.inf)
        else:
            last = attempts[-1]
            start, end = math.inf if last["outcome"] == "failed" else last["start"], get_latest_effect_time(last)
            end = max(start, end)
        points += [
            (start, "sent", (stream_indexes[stream], step)),
            (end, "acknowledged", (stream_indexes[stream], step)),
        ]
    for read in history.get_successes("ledger_read"):
        points += [(read["start"], "read_start", read), (read["end"], "read_end", read)]
    minimum, maximum = numpy.zeros((2, len(ledger.streams)), numpy.int64)
    stale_reads = {}
    for time, point, value in sorted(points, key=lambda point: point[0]):
        if time == math.inf:
            break
        if point in ("sent", "acknowledged"):
            bound = maximum if point == "sent" else minimum
            bound[value[0]] = max(bound[value[0]], value[1])
            continue
        lengths = ledger.get_lengths(value["result"])
        if point == "read_start":
            if (lengths < minimum).any():
                stale_reads[id(value)] = (
                    f"stream {ledger.streams[(lengths < minimum).argmax()]} lacks an earlier transfer"
                )
        elif (lengths > maximum).any():
            yield value, f"stream {ledger.streams[(lengths > maximum).argmax()]} has a refused or unsent transfer"
        else:
            yield value, stale_reads.get(id(value))
            numpy.maximum(minimum, lengths, out=minimum)


def check_write_outcomes(history):
    """At the end, an acknowledged write is present once, a refused one never, and any other at most once."""
    for kind, final_kind in (
        ("insert", "final_inserts"),
        ("counter", "final_counters"),
        ("claim", "final_claims"),
        ("create_table", "final_tables"),
    ):
        for read in history.get_successes(final_kind):
            counts = collections.Counter(row[0] for row in read["result"])
            for write in history.get_events(kind):
                count = counts.pop(write["token"], 0)
                is_allowed = count in {"ok": (1,), "failed": (0,), "unknown": (0, 1)}[write["outcome"]]
                yield write, None if is_allowed else f"{read['coordinator']} has {count} rows of this write"
            yield read, compare_values(list(counts), [])


def check_version_order(history):
    """The reported versions follow real time on all coordinators, and no two commits share a position."""
    events = [event for event in history.events if event.get("outcome") == "ok" and not event.get("is_repetition")]
    # A past version, or a pinned snapshot, may be read without proof that the coordinator is current.
    events = [
        event
        for event in events
        if event.get("past_version") is None and event["kind"] not in ("access_read", "export_reread")
    ]
    known_versions = RunningMaximum(
        (event["end"], event["commit"][0] if "commit" in event else event.get("snapshot", 0)) for event in events
    )
    first_starts = {key: attempts[0]["start"] for key, attempts in history.attempts_by_key.items()}
    positions = set()
    for event in events:
        if "snapshot" in event:
            known_version = known_versions.get_maximum(event["start"])
            yield (
                event,
                None if event["snapshot"] >= known_version else f"version {known_version} was known before it started",
            )
        if "commit" in event:
            known_version = known_versions.get_maximum(first_starts.get(event.get("key"), event["start"]))
            is_ordered = event["commit"][0] > known_version and tuple(event["commit"]) not in positions
            positions.add(tuple(event["commit"]))
            yield event, None if is_ordered else f"the position is taken, or does not follow version {known_version}"


def check_idempotency_keys(history):
    """All replies for a key agree, and a key is committed only by an attempt that was not refused."""
    for attempts in history.attempts_by_key.values():
        replies = [event for event in attempts if event["outcome"] == "ok"]
        results = [event["result"] for event in replies if event["kind"] != "resolve"]
        violation = None
        if not replies:
            violation = "the outcome remained unknown"
        elif len(set(map(get_reported_commit, replies))) > 1 or any(result != results[0] for result in results):
            violation = "two replies disagree"
        elif get_reported_commit(replies[0]) and (replies[0]["kind"] == "resolve" or replies[0].get("is_repetition")):
            if not any(event["outcome"] == "unknown" for event in attempts):
                violation = "the key is committed, although every earlier attempt was refused"
        yield attempts[-1], violation


def check_serializability(history):
    """Serializable transactions that insert the table's row count leave the numbers 0, 1, 2, ..."""
    for read in history.get_successes("final_counters"):
        for index, number in enumerate(sorted(number for _, number in read["result"])):
            yield read, compare_values(number, index)


def check_merge_cardinality(history):
    """A MERGE whose target row matches two source rows never succeeds."""
    for event in history.get_events("duplicate_merge"):
        yield event, "expected 21000" if event["outcome"] == "ok" else None


def check_unique_keys(history):
    """No key has two rows, and an INSERT gets 23505 only for a key that has a row."""
    for read in history.get_successes("final_claims"):
        counts = collections.Counter(claim_id for _, claim_id in read["result"])
        for write in history.get_events("claim"):
            is_allowed = counts[write["claim_id"]] in ((1,) if write.get("sqlstate") == "23505" else (0, 1))
            yield write, None if is_allowed else f"the key has {counts[write['claim_id']]} rows"


def check_upsert_batches(history):
    """A group has each row once, all from one transaction that was neither refused nor overwritten."""
    writes_by_group = collections.defaultdict(list)
    for write in history.get_events("upsert"):
        writes_by_group[write["group_id"]].append(write)
    size = schema.UPSERT_GROUP_SIZE
    for read in history.get_successes("upsert_read"):
        writes = writes_by_group[read["group_id"]]
        completed_writes = [write for write in writes if write["outcome"] == "ok" and write["end"] < read["start"]]
        last_start = max((write["start"] for write in completed_writes), default=-math.inf)
        allowed_results = [
            [[read["group_id"], write["token"], size, size]]
            for write in writes
            if write["outcome"] != "failed"
            and write["start"] < read["end"]
            and get_latest_effect_time(write) > last_start
        ] + ([] if completed_writes else [[]])
        yield read, None if read["result"] in allowed_results else f"expected one of {allowed_results}"


def list_hidden_sets(erasures, key_name, read):
    """Returns the sets of keys that a read of a past version may hide, given one sequential eraser."""
    if read.get("past_version") is None:
        return [()]
    first_count = sum(commit.end < read["start"] for commit in erasures)
    last_count = sum(commit.start < read["end"] for commit in erasures)
    return [{commit.request[key_name] for commit in erasures[:count]} for count in range(first_count, last_count + 1)]


def get_read_version(read):
    return read.get("past_version") or read["snapshot"]


def replay_shipments(history, reads):
    """Compares each read with the serial model at its version."""
    commits = history.get_commits("shipment_write")
    erasures = [commit for commit in commits if commit.request["operation"] == "erase"]
    model, pending_commits = ShipmentModel(), collections.deque(commits)
    for read in sorted(reads, key=get_read_version):
        while pending_commits and pending_commits[0].version <= get_read_version(read):
            model.apply_write(pending_commits.popleft().request)
        for hidden_ids in list_hidden_sets(erasures, "customer_id", read):
            violation = compare_values(
                read["result"], model.compute_result(read["query"], read.get("argument"), hidden_ids)
            )
            if violation is None:
                break
        yield read, violation


def check_shipment_writes(history):
    """Each MERGE, UPDATE, DELETE and upsert batch has the row count of the serial order."""
    model = ShipmentModel()
    for commit in history.get_commits("shipment_write"):
        row_count = model.apply_write(commit.request)
        for event in commit.attempts:
            if event["outcome"] == "ok" and event["kind"] != "resolve" and event["operation"] != "erase":
                yield event, compare_values(event["result"], [row_count])


def list_shipment_reads(history, *queries):
    return [read for read in history.get_successes("shipment_read") if read["query"] in queries]


def check_views(history):
    """Queries that declared and automatic views serve equal the model."""
    return replay_shipments(history, list_shipment_reads(history, "by_status", "by_carrier", "highest"))


def check_buckets(history):
    """Lookups, aggregations by the bucket key and joins equal the model beside OPTIMIZE FULL."""
    return replay_shipments(history, list_shipment_reads(history, "lookup", "by_customer", "self_join"))


def check_shipment_versions(history):
    """The whole table, now and in past versions, equals the model without the erased customers."""
    return replay_shipments(history, list_shipment_reads(history, "digest"))


def check_large_results(history):
    """COPY TO STDOUT and cursors return each row of their snapshot once."""
    return replay_shipments(history, history.get_successes("large_result"))


def check_exports(history):
    """A directory with _SUCCESS holds each row of its snapshot once, and stays so."""
    reads = history.get_successes("export", "export_reread")
    return replay_shipments(history, [read for read in reads if read["snapshot"] is not None])


def create_person_model(history):
    commits = history.get_commits("person_write")
    return PersonModel(commits), [commit for commit in commits if commit.request["operation"] == "erase"]


def compare_person_totals(model, erasures, read, rows):
    results = [
        model.compute_totals(get_read_version(read), ids) for ids in list_hidden_sets(erasures, "person_id", read)
    ]
    if sorted(rows) in results:
        return None
    missing_rows = [row for row in results[0] if row not in rows]
    return f"unexpected rows {[row for row in rows if row not in results[0]]}, missing rows {missing_rows}"


def check_erase_domain(history):
    """Both members equal the model after ERASE, RESTORE and REVERT, also in past versions and table_changes."""
    model, erasures = create_person_model(history)
    for read in history.get_successes("person_read"):
        yield read, compare_person_totals(model, erasures, read, read["result"])
    for read in history.get_successes("person_changes"):
        for hidden_ids in list_hidden_sets(erasures, "person_id", read):
            rows = collections.Counter(model.get_rows("contacts", read["first_version"], hidden_ids))
            for person_id, revision, change_type in read["result"]:
                rows[person_id, revision] += 1 if change_type in ("insert", "update_postimage") else -1
            rows.subtract(model.get_rows("contacts", read["past_version"], hidden_ids))
            differences = [row for row, count in rows.items() if count] + [
                row for row in read["result"] if row[0] in hidden_ids
            ]
            if not differences:
                break
        yield read, compare_values(differences, [])


def check_purges(history):
    """No stored object has the secret of a purged person. The search must find those of live persons."""
    return find_purged_secrets(history, "store_search")


def find_purged_secrets(history, kind):
    searches = history.get_events(kind)
    for search in searches:
        matches = dict(search["matches"])
        for person_id in search["purged_ids"]:
            yield search, f"{matches[person_id]} holds person {person_id}" if person_id in matches else None
    if not any(set(search["live_ids"]) & dict(search["matches"]).keys() for search in searches):
        yield history.events[-1], "no search found a live person"


def check_backups(history):
    """A restored backup is a recent version without the later erasures, and `verify` finds no damage."""
    reads = history.get_successes("backup_read")
    yield from replay_shipments(history, reads)
    ledger, (model, erasures) = Ledger(history), create_person_model(history)
    acknowledged_versions = RunningMaximum((commit.end, commit.version) for commit in history.commits)
    for read in reads:
        yield (
            read,
            ledger.find_violation(read["ledger"]) or compare_person_totals(model, erasures, read, read["persons"]),
        )
        if read["past_version"] < acknowledged_versions.get_maximum(read["backup_start"]):
            yield read, "the backup lacks a commit that was acknowledged before it started"
    for event in history.get_events("tool"):
        if event["command"] == "verify":
            yield event, compare_values(event["code"], 0)


def check_audit_log(history):
    """Each committed CREATE TABLE, ERASE and change of access has its rows, and no other change has any."""
    expected_counts = collections.Counter()
    for commit in history.commits:
        if commit.request.get("operation") == "erase":
            expected_counts[commit.version, "erasure"] += 1
        elif commit.request["kind"] == "access_write":
            expected_counts[commit.version, "access"] += 2
    first_version = max(event["commit"][0] for event in history.get_successes("setup") if "commit" in event)
    for read, tables in zip(history.get_successes("final_audit"), history.get_successes("final_tables")):
        # interaction_safety.py checks the rows of the schema `rebuilt`.
        rows = [row for row in read["result"] if row[0] > first_version and not (row[3] or "").startswith("rebuilt.")]
        counts = collections.Counter((version, category) for version, category, _, _ in rows if category != "ddl")
        for key in counts.keys() | expected_counts.keys():
            yield read, compare_values((key, counts[key]), (key, expected_counts[key]))
        counts = collections.Counter(name for _, _, action, name in rows if action == "CREATE TABLE")
        names = {f"audited.{name}" for (name,) in tables["result"]}
        for name in counts.keys() | names:
            yield read, compare_values((name, counts[name]), (name, int(name in names)))


def check_access(history):
    """Each statement obeys the newest privileges and policy, also in past versions and pinned snapshots."""
    commits = history.get_commits("access_write")
    starts, ends = [commit.start for commit in commits], [commit.end for commit in commits]
    results = [None] + [[[commit.request["region"]]] if commit.request["region"] % 3 else None for commit in commits]
    isolations = [fault for fault in history.get_events("fault") if fault["action"] == "isolate"]
    for read in history.get_events("access_read"):
        if read["outcome"] != "ok" and read["sqlstate"] != "42501":
            continue
        earliest_time = read["start"]
        for fault in isolations:
            # docs/security.md: a coordinator that is cut off applies the roles that it last knew.
            is_cut_off = (
                read["coordinator"] in fault["ready_times"]
                and fault["start"] < read["end"]
                and read["start"] < fault["end"]
            )
            if is_cut_off and read["form"] != "prepared":
                earliest_time = min(earliest_time, fault["start"] - 1)
        allowed_results = results[bisect.bisect_left(ends, earliest_time) : bisect.bisect_left(starts, read["end"]) + 1]
        yield (
            read,
            None
            if read.get("result") in allowed_results
            else f"expected one of {allowed_results}, where None is 42501",
        )


CHECKS = (
    check_ledger_snapshots,
    check_ledger_real_time,
    check_write_outcomes,
    check_version_order,
    check_idempotency_keys,
    check_serializability,
    check_merge_cardinality,
    check_unique_keys,
    check_upsert_batches,
    check_shipment_writes,
    check_views,
    check_buckets,
    check_shipment_versions,
    check_large_results,
    check_exports,
    check_erase_domain,
    check_purges,
    check_backups,
    check_audit_log,
    check_access,
)
