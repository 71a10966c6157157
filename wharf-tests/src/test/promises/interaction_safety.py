"""Checks of the clients in interaction_workloads.py. They have the form of those in safety.py, and use only the clients' clocks."""

import bisect
import collections
import itertools
import math

import schema
from safety import compare_values, find_purged_secrets


def group_final_parts(read):
    parts = collections.defaultdict(list)
    for token, *part in read["result"]:
        parts[token].append(part)
    return parts


def check_batch_transactions(history):
    """A transaction leaves exactly its acknowledged writes or none, also after a Parse, Bind or savepoint."""
    for read in history.get_successes("final_parts"):
        parts = group_final_parts(read)
        for event in history.get_events("batch"):
            details, actual = event["details"], sorted(parts.pop(event["token"], []))
            allowed = [sorted(details["parts"])] if event.get("result") == "COMMIT" else [[]]
            if event["outcome"] == "unknown" and "commit_start" in details:
                allowed.append(sorted(details["parts"]))
            if any(row_count != expected for row_count, expected in details["row_counts"]):
                yield event, "a batch has a wrong row count"
            else:
                yield event, None if actual in allowed else f"got {actual}, expected one of {allowed}"
        yield read, compare_values(list(parts), [])


def check_updates_beside_upserts(history):
    """Two transactions that both updated a row before either sent COMMIT never both commit, and no update is lost."""
    for read, counts in zip(history.get_successes("final_parts"), history.get_successes("final_update_counts")):
        parts = group_final_parts(read)
        for row_id, update_count in counts["result"]:
            updates = [
                event
                for event in history.get_events("batch")
                if event["details"].get("updated_row") == row_id and event["token"] in parts
            ]
            yield counts, compare_values(update_count, len(updates))
            updates.sort(key=lambda event: event["details"]["update_end"])
            for first, second in itertools.pairwise(updates):
                is_concurrent = second["details"]["update_end"] < first["details"]["commit_start"]
                yield second, f"{first['token']} updated the same row, and committed too" if is_concurrent else None


class ErasedCount:
    """The number of erased customers of `parcels`, whom one client erases in the order 1, 2, ..."""

    def __init__(self, history):
        commits = history.get_commits("parcel_erase")
        self.starts, self.ends = [commit.start for commit in commits], [commit.end for commit in commits]

    def get_minimum(self, time):
        return bisect.bisect_left(self.ends, time)

    def get_maximum(self, time):
        return bisect.bisect_left(self.starts, time)


def compute_parcel_totals(erased_count, user):
    customer_ids = range(erased_count + 1, schema.PARCEL_CUSTOMER_COUNT + 1)
    customer_ids = [customer_id for customer_id in customer_ids if user != "analyst" or customer_id % 2 == 0]
    size = schema.PARCELS_PER_CUSTOMER
    return [len(customer_ids) * size, customer_ids[0], sum(customer_ids) * size]


def check_rebuilt_erasures(history):
    """Through rebuilds, the table has exactly the rows that are neither erased nor hidden by its policy."""
    counts = ErasedCount(history)
    for read in history.get_successes("parcel_read"):
        *totals, erased_count = read["result"][0]
        if counts.get_minimum(read["start"]) <= erased_count <= counts.get_maximum(read["end"]):
            yield read, compare_values(totals, compute_parcel_totals(erased_count, read.get("user")))
        else:
            yield read, f"{erased_count} erasures are not those of its time"
    for event in history.get_successes("parcel_reinsert"):
        yield event, compare_values(event["result"], 0)
    for read in history.get_successes("backup_read"):
        erased_counts = range(counts.get_minimum(read["start"]), counts.get_maximum(read["end"]) + 1)
        is_allowed = read["parcels"][0][:3] in [compute_parcel_totals(count, None) for count in erased_counts]
        yield read, None if is_allowed else f"the restored table has {read['parcels']}, not {erased_counts} erasures"
    for read in history.get_successes("final_audit"):
        versions = {row[0] for row in read["result"] if row[1] == "erasure" and row[3] == "rebuilt.parcels"}
        for commit in history.get_commits("parcel_erase"):
            yield commit.request, None if commit.version in versions else "the audit log lacks this ERASE"


def check_rebuilt_purges(history):
    """Once all batches of a table and its predecessors are purged, no stored object has an erased secret."""
    return find_purged_secrets(history, "parcel_search")


def check_cursors(history):
    """A cursor skips and repeats no row, also after a timeout, and no fetch returns a customer erased before it."""
    counts, size = ErasedCount(history), schema.PARCELS_PER_CUSTOMER
    for event in history.get_events("cursor"):
        next_id = (schema.PARCEL_CUSTOMER_COUNT + 1) * size - 1
        for start, first_id, last_id, is_contiguous in event["fetches"]:
            if first_id != next_id or not is_contiguous:
                yield event, f"a fetch of {first_id} to {last_id} lacks or repeats rows after {next_id + 1}"
            else:
                is_erased = last_id // size <= counts.get_minimum(start)
                yield event, f"a fetch returned the erased customer {last_id // size}" if is_erased else None
            next_id = last_id - 1
        if event.get("result"):
            is_complete = next_id // size <= counts.get_maximum(event["end"])
            yield event, None if is_complete else f"the cursor ended before the live row {next_id}"


def check_adopted_files(history):
    """Repeated and concurrent ADD FILES add each file once, and revive no deleted row, also after a rebuild."""
    files, adoptions = history.get_events("file"), history.get_successes("add_files")
    adoption_ends = {
        file["file_id"]: min((event["end"] for event in adoptions if event["start"] > file["end"]), default=math.inf)
        for file in files
    }
    deletes = {commit.request["file_id"]: commit for commit in history.get_commits("adopted_delete")}
    for read in history.get_successes("adopted_read"):
        rows, violation = {file_id: totals for file_id, *totals in read["result"]}, None
        for file in files:
            file_id, delete = file["file_id"], deletes.get(file["file_id"])
            row_ids = range(file_id * schema.ADOPTED_ROW_COUNT, (file_id + 1) * schema.ADOPTED_ROW_COUNT)
            allowed = [None] if adoption_ends[file_id] > read["start"] else []
            if file["start"] < read["end"] and (delete is None or delete.end > read["start"]):
                allowed.append([len(row_ids), len(row_ids), sum(row_ids)])
            if delete is not None and delete.start < read["end"]:
                allowed.append([len(row_ids) // 2, len(row_ids) // 2, sum(row_ids[1::2])])
            if (totals := rows.pop(file_id, None)) not in allowed:
                violation = f"file {file_id} has {totals}, expected one of {allowed}"
        yield read, violation or compare_values(rows, {})
    for event in history.get_events("add_copy"):
        yield event, "expected 55000 for a copied file" if event["outcome"] == "ok" else None


CHECKS = (
    check_batch_transactions,
    check_updates_beside_upserts,
    check_rebuilt_erasures,
    check_rebuilt_purges,
    check_cursors,
    check_adopted_files,
)
