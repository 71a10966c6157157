"""The audit record of `VACUUM RETAIN` is a commit of its own, and must not take the only space of a full store.

Control: space for 100 files.
"""
from _full_store import check_vacuum
from harness import IS_CONTROL, run_case

run_case(lambda: check_vacuum(100 if IS_CONTROL else 1))
