#!/usr/bin/env python3
"""Shows that each check can fail, and exits with 1 if one cannot.

It plants one violation at a time in a record of record.py, and requires the check to report a
violation that it does not report for the unchanged record. Use a record of a few minutes.
"""

import argparse
import copy
import pathlib
import sys

import availability
import interaction_safety
import safety
from check import CHECKS
from history import History, load_events


def select_events(events, kind, **fields):
    """Returns the events of a kind that have the fields, and by default the outcome "ok"."""
    fields = {"outcome": "ok"} | fields
    return [event for event in events if event["kind"] == kind and all(event.get(k) == v for k, v in fields.items())]


def increment_result(kind, **fields):
    """Returns a corruption that adds 1 to the last value of a result."""

    def increment_last_value(events):
        event = next(event for event in reversed(select_events(events, kind, **fields)) if event["result"])
        values = event["result"]
        while isinstance(values[-1], list):
            values = values[-1]
        values[-1] += 1

    increment_last_value.__name__ = f"increment_{kind}_{'_'.join(fields.values())}".rstrip("_")
    return increment_last_value


def duplicate_first_row(kind):
    def duplicate_row(events):
        rows = select_events(events, kind)[-1]["result"]
        rows.append(rows[0])

    duplicate_row.__name__ = f"duplicate_row_of_{kind}"
    return duplicate_row


def apply_transfer_twice(events):
    row = next(row for row in select_events(events, "ledger_read")[-1]["result"] if row[0] is not None)
    row[1:] = row[1] + 1, row[2] + row[1]


def return_stale_ledger(events):
    reads = select_events(events, "ledger_read")
    reads[-1]["result"] = reads[-50]["result"]


def return_future_ledger(events):
    reads = select_events(events, "ledger_read")
    reads[0]["result"] = reads[-1]["result"]


def lose_acknowledged_insert(events):
    token = select_events(events, "insert")[0]["token"]
    select_events(events, "final_inserts")[0]["result"].remove([token])


def apply_refused_insert(events):
    select_events(events, "insert")[0].update(outcome="failed", sqlstate="58030")


def report_stale_snapshot(events):
    select_events(events, "ledger_read")[-1]["snapshot"] = select_events(events, "insert")[-1]["commit"][0] - 1


def commit_key_twice(events):
    select_events(events, "transfer", is_repetition=True)[-1]["commit"][0] += 1


def accept_duplicate_merge(events):
    select_events(events, "duplicate_merge", outcome="failed")[0]["outcome"] = "ok"


def mix_upsert_batches(events):
    read = select_events(events, "upsert_read")[-1]
    read["result"] = [[read["group_id"], write["token"], 20, 20] for write in select_events(events, "upsert")[-2:]]


def return_overwritten_upsert(events):
    writes = select_events(events, "upsert")
    first, second = next(
        (first, second)
        for first, second in zip(writes, writes[1:])
        if first["group_id"] == second["group_id"] and first["end"] < second["start"]
    )
    read = next(
        read for read in select_events(events, "upsert_read", client=second["client"]) if read["start"] > second["end"]
    )
    read["result"][0][1] = first["token"]


def ignore_shipment_erasure(events):
    """Makes the record claim an ERASE of a customer whom all later reads still return."""
    erasure = select_events(events, "shipment_write", operation="erase")[0]
    for event in events:
        if event.get("key") == erasure["key"]:
            event["customer_id"] = 100_000


def return_erased_person(events):
    person_id = select_events(events, "person_write", operation="erase")[0]["person_id"]
    read = [read for read in select_events(events, "person_read") if "past_version" in read][-1]
    read["result"].append(["messages", person_id, 1, 1])


def return_erased_change(events):
    person_id = select_events(events, "person_write", operation="erase")[0]["person_id"]
    select_events(events, "person_changes")[-1]["result"] += [[person_id, 1, "insert"], [person_id, 1, "delete"]]


def keep_purged_secret(events):
    search = select_events(events, "store_search", outcome=None)[-1]
    search["matches"].append([search["purged_ids"][0], "data/1/leftover.parquet"])


def lose_audit_row(events):
    rows = select_events(events, "final_audit")[0]["result"]
    rows.remove(next(row for row in rows if row[1] == "erasure" and row[3] == "public.shipments"))


def lose_parcel_audit_rows(events):
    read = select_events(events, "final_audit")[0]
    version = select_events(events, "parcel_erase")[0]["commit"][0]
    read["result"] = [row for row in read["result"] if (row[0], row[3]) != (version, "rebuilt.parcels")]


def ignore_revocation(events):
    read = select_events(events, "access_read", outcome="failed", sqlstate="42501", form="prepared")[-1]
    read.update(outcome="ok", result=select_events(events, "access_read")[0]["result"])


def return_internal_error(events):
    select_events(events, "ledger_read")[-1].update(outcome="failed", sqlstate="XX000")


def fail_without_fault(events):
    select_events(events, "ledger_read")[-1].update(outcome="failed", sqlstate="58030")


def remove_probes(events):
    events[:] = [
        event for event in events if not (event.get("is_probe") and event["start"] > events[len(events) // 2]["start"])
    ]
    select_events(events, "run", outcome=None)[0]["deadline"] += 60


def keep_node_unready(events):
    fault = select_events(events, "fault", outcome=None)[0]
    fault["ready_times"] = dict.fromkeys(fault["ready_times"])


def lose_batch_part(events):
    token = select_events(events, "batch", result="COMMIT")[-1]["token"]
    select_events(events, "final_parts")[0]["result"].remove([token, "insert", 0])


def keep_rolled_back_part(events):
    token = select_events(events, "batch", result="COMMIT", form="savepoint")[-1]["token"]
    select_events(events, "final_parts")[0]["result"].append([token, "insert", 99])


def commit_concurrent_updates(events):
    for event in select_events(events, "batch", result="COMMIT", form="update"):
        event["details"]["commit_start"] = events[-1]["end"]


def return_stale_parcels(events):
    reads = select_events(events, "parcel_read", user="wharf")
    reads[-1]["result"] = reads[0]["result"]


def ignore_parcel_policy(events):
    select_events(events, "parcel_read", user="wharf")[-1]["user"] = "analyst"


def restore_erased_parcels(events):
    select_events(events, "backup_read")[-1]["parcels"] = select_events(events, "parcel_read", user="wharf")[0]["result"]


def keep_purged_parcel(events):
    search = select_events(events, "parcel_search", outcome=None)[-1]
    search["matches"].append([search["purged_ids"][0], "data/1/leftover.parquet"])


def skip_fetch(events):
    del select_events(events, "cursor", result=True)[-1]["fetches"][1]


def truncate_cursor(events):
    select_events(events, "cursor", result=True)[-1]["fetches"].pop()


def fetch_erased_customer(events):
    select_events(events, "cursor", result=True)[-1]["fetches"][-1][2] = 10


def revive_adopted_rows(events):
    row = next(row for row in select_events(events, "adopted_read")[-1]["result"] if row[1] == 50)
    row[1:] = 100, 100, 2 * row[3] - 50


def lose_adopted_file(events):
    rows = select_events(events, "adopted_read")[-1]["result"]
    rows.remove(min(rows))


def expire_without_purge(events):
    select_events(events, "parcel_read")[0].update(outcome="failed", sqlstate="72000")


CORRUPTIONS = (
    (safety.check_ledger_snapshots, increment_result("ledger_read")),
    (safety.check_ledger_snapshots, apply_transfer_twice),
    (safety.check_ledger_real_time, return_stale_ledger),
    (safety.check_ledger_real_time, return_future_ledger),
    (safety.check_write_outcomes, lose_acknowledged_insert),
    (safety.check_write_outcomes, apply_refused_insert),
    (safety.check_write_outcomes, duplicate_first_row("final_inserts")),
    (safety.check_version_order, report_stale_snapshot),
    (safety.check_idempotency_keys, commit_key_twice),
    (safety.check_serializability, duplicate_first_row("final_counters")),
    (safety.check_merge_cardinality, accept_duplicate_merge),
    (safety.check_unique_keys, duplicate_first_row("final_claims")),
    (safety.check_upsert_batches, mix_upsert_batches),
    (safety.check_upsert_batches, return_overwritten_upsert),
    (safety.check_shipment_writes, increment_result("shipment_write", operation="merge")),
    (safety.check_views, increment_result("shipment_read", query="by_status")),
    (safety.check_views, increment_result("shipment_read", query="by_carrier")),
    (safety.check_buckets, increment_result("shipment_read", query="by_customer")),
    (safety.check_shipment_versions, ignore_shipment_erasure),
    (safety.check_large_results, increment_result("large_result")),
    (safety.check_exports, increment_result("export_reread")),
    (safety.check_erase_domain, return_erased_person),
    (safety.check_erase_domain, return_erased_change),
    (safety.check_purges, keep_purged_secret),
    (safety.check_backups, increment_result("backup_read")),
    (safety.check_audit_log, lose_audit_row),
    (safety.check_access, ignore_revocation),
    (interaction_safety.check_batch_transactions, lose_batch_part),
    (interaction_safety.check_batch_transactions, keep_rolled_back_part),
    (interaction_safety.check_updates_beside_upserts, commit_concurrent_updates),
    (interaction_safety.check_updates_beside_upserts, increment_result("final_update_counts")),
    (interaction_safety.check_rebuilt_erasures, return_stale_parcels),
    (interaction_safety.check_rebuilt_erasures, ignore_parcel_policy),
    (interaction_safety.check_rebuilt_erasures, restore_erased_parcels),
    (interaction_safety.check_rebuilt_erasures, lose_parcel_audit_rows),
    (interaction_safety.check_rebuilt_purges, keep_purged_parcel),
    (interaction_safety.check_cursors, skip_fetch),
    (interaction_safety.check_cursors, truncate_cursor),
    (interaction_safety.check_cursors, fetch_erased_customer),
    (interaction_safety.check_adopted_files, revive_adopted_rows),
    (interaction_safety.check_adopted_files, lose_adopted_file),
    (availability.check_error_causes, expire_without_purge),
    (availability.check_errors, return_internal_error),
    (availability.check_errors, fail_without_fault),
    (availability.check_read_gaps, remove_probes),
    (availability.check_commit_gaps, remove_probes),
    (availability.check_processes, keep_node_unready),
)


def list_violations(check, events):
    return {(event["start"], event["end"], violation) for event, violation in check(History(events)) if violation}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=pathlib.Path)
    events = load_events(parser.parse_args().directory)
    undetected_checks = set(CHECKS) - {check for check, _ in CORRUPTIONS}
    for check, corrupt_record in CORRUPTIONS:
        corrupted_events = copy.deepcopy(events)
        corrupt_record(corrupted_events)
        new_violations = list_violations(check, corrupted_events) - list_violations(check, events)
        print(f"{'detected' if new_violations else 'MISSED'} {corrupt_record.__name__} by {check.__name__}")
        if not new_violations:
            undetected_checks.add(check)
    sys.exit(bool(undetected_checks))


if __name__ == "__main__":
    main()
