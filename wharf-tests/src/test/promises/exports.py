"""Reads the files that COPY TO wrote to a directory or to the simulated store."""

import http.client
import io
import re
import shutil
import time

import numpy

import schema
from cluster import STORE_PORT


def compute_csv_digest(chunks):
    """Returns the digest of CSV rows that start with shipment_id, status and charge."""
    rows = numpy.loadtxt(io.BytesIO(b"".join(chunks)), dtype=numpy.int64, delimiter=",", usecols=(0, 1, 2), ndmin=2)
    return [schema.compute_digest(*rows.T)]


class DirectoryExport:
    def __init__(self, cluster, index):
        self.location = cluster.directory / "exports" / str(index)

    def compute_digest(self):
        """Returns the digest of all files that are not hidden, or None without _SUCCESS."""
        if not (self.location / "_SUCCESS").exists():
            return None
        return compute_csv_digest(path.read_bytes() for path in self.location.glob("[!_.]*"))

    def delete_files(self):
        shutil.rmtree(self.location, ignore_errors=True)


class S3Export:
    def __init__(self, cluster, index):
        self.host = cluster.store.host
        self.index = index
        self.location = f"s3://exports/{index}"

    def _send_request(self, method, path):
        """Retries until the store answers with a status below 500, and returns the body."""
        while True:
            connection = http.client.HTTPConnection(self.host, STORE_PORT, timeout=5)
            try:
                connection.request(method, f"/exports{path}")
                response = connection.getresponse()
                if response.status < 500:
                    return response.read()
            except (OSError, http.client.HTTPException):
                pass
            finally:
                connection.close()
            time.sleep(0.2)

    def _list_names(self):
        listing = self._send_request("GET", f"?list-type=2&prefix={self.index}/").decode()
        return re.findall(f"<Key>{self.index}/([^<]+)</Key>", listing)

    def compute_digest(self):
        """Returns the digest of all objects that are not hidden, or None without _SUCCESS."""
        names = self._list_names()
        if "_SUCCESS" not in names:
            return None
        names = [name for name in names if not name.startswith(("_", "."))]
        return compute_csv_digest(self._send_request("GET", f"/{self.index}/{name}") for name in names)

    def delete_files(self):
        for name in self._list_names():
            self._send_request("DELETE", f"/{self.index}/{name}")
