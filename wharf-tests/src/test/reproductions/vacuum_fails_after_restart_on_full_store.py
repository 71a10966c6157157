"""A coordinator that has started on a full store must log its admission before its VACUUM. Control: it does not restart."""
from _full_store import check_vacuum
from harness import IS_CONTROL, run_case

run_case(lambda: check_vacuum(0, restarts=not IS_CONTROL))
