"""Checks of errors and progress. They have the form of those in safety.py."""

import itertools

# The limit of docs/testing.md for promise P7.
MAX_READ_GAP_SECONDS = 5
# The manual promises a takeover after about a second, but states no limit. This one finds stalls.
MAX_COMMIT_GAP_SECONDS = 10

# A purge expires the versions of its table, and fails the statements that still read them.
PURGED_TABLE_KINDS = (
    "person_read", "person_changes", "person_write", "shipment_read", "shipment_write",
    "large_result", "export", "optimize",
    "parcel_read", "parcel_erase", "parcel_reinsert", "parcel_copy", "parcel_rebuild", "cursor",
)  # fmt: skip
WRITE_KINDS = (
    "transfer", "counter", "claim", "upsert", "shipment_write", "person_write",
    "duplicate_merge", "access_write", "alter_layout", "optimize", "purge", "batch",
)  # fmt: skip
# A request of one of these groups may get 40001 only beside another of its group.
CONFLICT_GROUPS = (
    ("parcel_erase", "parcel_reinsert", "parcel_copy", "parcel_rebuild", "parcel_drop"),
    ("add_files", "add_copy", "adopted_delete", "adopted_rebuild", "adopted_optimize"),
)
GROUPED_KINDS = tuple(itertools.chain(*CONFLICT_GROUPS))
# A request whose client has lost its connection can run for this long.
ABANDONED_REQUEST_SECONDS = 60
FAULT_SQLSTATES = (None, "08006", "08007", "25006", "53000", "57P01", "57P03", "58030")


def overlaps(event, fault):
    return fault["start"] < event["end"] and event["start"] < fault["end"]


def is_error_expected(event):
    sqlstate, kind = event["sqlstate"], event["kind"]
    if sqlstate == "40001" and kind == "parcel_read":
        # docs/security.md: a pinned transaction cannot read a replaced table under a row policy.
        return event.get("user") == "analyst" and event["statement_count"] > 1
    if sqlstate == "40001":
        return kind in WRITE_KINDS + GROUPED_KINDS
    if sqlstate == "72000":
        return kind in PURGED_TABLE_KINDS
    if event.get("operation") == "revert":
        # The commit changed no row, or shares its version with an ERASE.
        return sqlstate in ("22023", "55000")
    if sqlstate == "55000" and kind in ("parcel_erase", "adopted_delete"):
        # docs/guarantees.md: the retry of a key whose table a rebuild has replaced.
        return "a table that it changed has been dropped since" in event["message"]
    if sqlstate == "55000" and event.get("statement_text") == "VACUUM DROPPED":
        # docs/purge.md: an older reservation delays a purge.
        return "a transaction with an older reservation" in event["message"]
    if sqlstate == "57014":
        return kind == "cursor" and event["form"] == "timeout"
    return (kind, sqlstate) in (
        ("claim", "23505"), ("duplicate_merge", "21000"), ("access_read", "42501"), ("add_copy", "55000"),
    )  # fmt: skip


def may_fail_request(fault, event):
    """Returns whether the manual lets a request fail during a fault."""
    if event["kind"] == "purge" or fault["target"] in ("store", "all_nodes"):
        return True
    if event["coordinator"] in fault["ready_times"]:
        return True
    # During a partition, commits may stall or be refused.
    is_write = event["kind"] in (*WRITE_KINDS, *GROUPED_KINDS, "insert", "create_table", "resolve")
    return (
        is_write
        and fault["action"] in ("isolate", "cut_store", "cut_peers", "cut_inbound")
        and fault["target"] != "worker"
    )


def check_errors(history):
    """Errors are the documented ones, and a fault fails no request on another coordinator."""
    faults = history.get_events("fault")
    for event in history.events:
        if "coordinator" not in event or event["kind"] == "connect":
            continue
        if event["outcome"] == "ok" or is_error_expected(event):
            yield event, None
        elif event["sqlstate"] not in FAULT_SQLSTATES:
            yield event, "no fault may cause this error"
        else:
            # A client notices a closed connection only at its next request.
            is_closed = event["sqlstate"] in (None, "57P01")
            interval = event | {"start": event["connected"]} if is_closed else event
            is_explained = any(overlaps(interval, fault) and may_fail_request(fault, event) for fault in faults)
            yield event, None if is_explained else "no concurrent fault may fail this request"


def has_concurrent_request(history, event, kinds):
    return any(
        other is not event
        and other["start"] < event["end"]
        and event["start"] < other["end"] + ABANDONED_REQUEST_SECONDS * (other["outcome"] == "unknown")
        for other in history.get_events(*kinds)
    )


def check_error_causes(history):
    """72000 for the newest version needs a concurrent purge, and 40001 on a rebuilt table a concurrent change of it."""
    for event in history.events:
        if event.get("sqlstate") == "72000" and not (event.get("past_version") or event.get("version")):
            kinds = ("purge", "parcel_rebuild") if event["kind"] == "cursor" else ("purge",)
        elif event.get("sqlstate") == "40001" and event["kind"] == "parcel_read":
            kinds = ("parcel_rebuild",)
        elif event.get("sqlstate") == "40001" and event["kind"] in GROUPED_KINDS:
            kinds = next(group for group in CONFLICT_GROUPS if event["kind"] in group)
        else:
            continue
        yield event, None if has_concurrent_request(history, event, kinds) else f"no request of {kinds} was running"


def list_excused_intervals(history, coordinator, is_write):
    """Returns the periods in which a coordinator need not serve reads, or writes."""
    for fault in history.get_events("fault"):
        is_target = coordinator in fault["ready_times"]
        if fault["action"] in ("kill", "drain") and (is_target or fault["target"] == "store"):
            yield fault["start"], fault["ready_times"].get(coordinator) or fault["end"]
        elif fault["target"] == "store" or (is_target and fault["action"] in ("pause", "isolate")):
            yield fault["start"], fault["healed"]
        elif is_write and fault["action"] not in ("kill", "drain", "pause") and fault["target"] != "worker":
            yield fault["start"], fault["healed"]


def check_gaps(history, kind, is_write, limit_seconds):
    (run,) = history.get_events("run")
    probes = [event for event in history.get_successes(kind) if event.get("is_probe")]
    for coordinator in ("c0", "c1", "c2"):
        intervals = [(event["end"], event["end"]) for event in probes if event["coordinator"] == coordinator]
        intervals += [(run["start"], run["start"]), (run["deadline"], run["deadline"])]
        intervals = sorted([*intervals, *list_excused_intervals(history, coordinator, is_write)])
        covered_ends = itertools.accumulate((end for _, end in intervals), max)
        for gap_start, (gap_end, _) in zip(covered_ends, intervals[1:]):
            gap = {"kind": "gap", "coordinator": coordinator, "start": gap_start, "end": gap_end}
            yield (
                gap,
                f"no {kind} succeeded for {gap_end - gap_start:.1f} s" if gap_end - gap_start > limit_seconds else None,
            )


def check_read_gaps(history):
    """A running coordinator that reaches the store or its peers answers fresh reads."""
    return check_gaps(history, "ledger_read", False, MAX_READ_GAP_SECONDS)


def check_commit_gaps(history):
    """A running coordinator commits, unless the store is down or a coordinator is partitioned."""
    return check_gaps(history, "insert", True, MAX_COMMIT_GAP_SECONDS)


def check_processes(history):
    """Nodes start and never exit by themselves, clients finish, and tools fail only while the store is down."""
    faults = history.get_events("fault")
    for fault in faults:
        yield fault, "a node did not become ready" if None in fault["ready_times"].values() else None
    for event in history.get_events("exit", "client_error"):
        yield event, event.get("message", "a node exited")
    for event in history.get_events("tool"):
        is_allowed = event["code"] == 0 or any(
            fault["target"] == "store" and overlaps(event, fault) for fault in faults
        )
        yield event, None if is_allowed else event["output"]


CHECKS = (check_errors, check_error_causes, check_read_gaps, check_commit_gaps, check_processes)
