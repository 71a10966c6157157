"""VACUUM writes a log entry before it deletes anything, and must still free a store that has no space for another file."""
from _full_store import check_vacuum
from harness import IS_CONTROL, run_case

run_case(lambda: check_vacuum(100 if IS_CONTROL else 0))
