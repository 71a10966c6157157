"""Serial models of the tables, which replay the commits in the order that the server reported."""

import bisect
import collections

import numpy

import schema


class ShipmentModel:
    """Holds each shipment at the index of its id. `totals` are updated with every change."""

    def __init__(self):
        self.ids = numpy.arange(schema.MAX_SHIPMENT_COUNT)
        self.customers = self.ids % schema.CUSTOMER_COUNT
        self.days = self.ids // schema.SHIPMENTS_PER_DAY
        self.carriers = self.ids % schema.CARRIER_COUNT
        self.is_live = self.ids < schema.INITIAL_SHIPMENT_COUNT
        self.is_erased = numpy.zeros_like(self.is_live)
        self.statuses = numpy.zeros_like(self.ids)
        self.charges = self.ids % 1000
        # (row count or sum of charges, day, carrier, status)
        self.totals = numpy.zeros((2, self.days[-1] + 1, schema.CARRIER_COUNT, schema.STATUS_COUNT), numpy.int64)
        self._add_to_totals(self.ids, 1)

    def _add_to_totals(self, ids, sign):
        ids = ids[self.is_live[ids]]
        cells = (self.days[ids], self.carriers[ids], self.statuses[ids])
        numpy.add.at(self.totals[0], cells, sign)
        numpy.add.at(self.totals[1], cells, sign * self.charges[ids])

    def _get_customer_rows(self, customer_id):
        return self.ids[customer_id :: schema.CUSTOMER_COUNT]

    def _insert_rows(self, ids, charge):
        self.is_live[ids], self.statuses[ids], self.charges[ids] = True, 0, charge

    def apply_write(self, request):
        """Applies a write, and returns its row count."""
        operation = request["operation"]
        if operation == "merge":
            ids = self.ids[request["offset"] :: schema.MERGE_STRIDE]
        elif operation == "upsert":
            ids = numpy.unique(request["shipment_ids"])
        else:
            ids = self._get_customer_rows(request["customer_id"])
        self._add_to_totals(ids, -1)
        matched = ids[self.is_live[ids]]
        row_count = len(matched)
        match operation:
            case "merge":
                inserted = ids[~self.is_live[ids] & ~self.is_erased[ids]]
                self.charges[matched] += request["delta"]
                self.statuses[matched] = (self.statuses[matched] + 1) % schema.STATUS_COUNT
                self.is_live[matched[matched % 97 == request["residue"]]] = False
                self._insert_rows(inserted, request["delta"])
                row_count += len(inserted)
            case "upsert":
                allowed_ids = [i for i in request["shipment_ids"] if not self.is_erased[i]]
                for i in allowed_ids:
                    if self.is_live[i]:
                        self.charges[i] += 5
                    else:
                        self._insert_rows(i, 5)
                row_count = len(allowed_ids)
            case "update":
                self.charges[matched] = (self.charges[matched] * 3 + 1) % 5000
                self.statuses[matched] = schema.STATUS_COUNT - 1 - self.statuses[matched]
            case "delete" | "erase":
                self.is_live[ids] = False
                self.is_erased[ids] |= operation == "erase"
        self._add_to_totals(ids, 1)
        return row_count

    def compute_result(self, query, argument, hidden_customer_ids):
        """Returns the rows of one of SHIPMENT_QUERIES. Only a digest can have hidden customers."""
        if query in ("by_status", "by_carrier"):
            if query == "by_status":
                counts, sums = self.totals[:, argument:].sum(axis=(1, 2))
            else:
                counts, sums = self.totals[:, :, :, argument].sum(axis=1)
            return [[group, count, total] for group, (count, total) in enumerate(zip(counts, sums)) if count]
        if query == "lookup":
            return [
                [i, self.statuses[i], self.charges[i]] for i in self._get_customer_rows(argument) if self.is_live[i]
            ]
        if query == "highest":
            day = slice(argument * schema.SHIPMENTS_PER_DAY, (argument + 1) * schema.SHIPMENTS_PER_DAY)
            return [[self.charges[day][self.is_live[day]].max()]]
        is_visible = self.is_live.copy()
        for customer_id in hidden_customer_ids:
            is_visible[customer_id :: schema.CUSTOMER_COUNT] = False
        statuses, charges = self.statuses[is_visible], self.charges[is_visible]
        if query == "self_join":
            return [[len(charges), (charges * statuses).sum()]]
        if query == "by_customer":
            row_counts = numpy.bincount(self.customers[is_visible])
            return [[numpy.count_nonzero(row_counts), (row_counts[self.customers[is_visible]] * charges).sum()]]
        return [schema.compute_digest(self.ids[is_visible], statuses, charges)]


class PersonModel:
    """Keeps each version of `contacts` and `messages`, as lists of (person_id, revision)."""

    def __init__(self, commits):
        self.states = [(0, {"contacts": [], "messages": []})]
        erased_ids = set()
        for commit in commits:
            request, tables = commit.request, dict(self.states[-1][1])
            person_id = request["person_id"]
            match request["operation"]:
                case "insert":
                    tables = {name: rows + [(person_id, request["revision"])] for name, rows in tables.items()}
                case "update":
                    tables["contacts"] = [(i, revision + (i == person_id)) for i, revision in tables["contacts"]]
                case "delete":
                    tables["contacts"] = [row for row in tables["contacts"] if row[0] != person_id]
                case "restore":
                    tables["contacts"] = self.get_rows("contacts", request["version"], ())
                case "revert":
                    # The only writer reverts its last commit.
                    tables["contacts"] = self.get_rows("contacts", request["version"] - 1, ())
                case "erase":
                    erased_ids.add(person_id)
            tables = {name: [row for row in rows if row[0] not in erased_ids] for name, rows in tables.items()}
            self.states.append((commit.version, tables))

    def get_rows(self, table, version, hidden_ids):
        _, tables = self.states[bisect.bisect_right(self.states, version, key=lambda state: state[0]) - 1]
        return [row for row in tables[table] if row[0] not in hidden_ids]

    def compute_totals(self, version, hidden_ids):
        """Returns the sorted rows of PERSONS_QUERY."""
        revisions = collections.defaultdict(list)
        for table in ("contacts", "messages"):
            for person_id, revision in self.get_rows(table, version, hidden_ids):
                revisions[table, person_id].append(revision)
        return sorted([*group, len(values), sum(values)] for group, values in revisions.items())
