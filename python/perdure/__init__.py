"""Queues, ledgers, leases and journals for a durable program.

There is nothing to retry and nothing to recover: across any crash, a call takes effect at most once
and its outcome arrives once. Times are seconds of running time, which stands still while the
process is down. Other threads run while one waits.
"""

from ._calls import Call, CallError, Handle, Reply, Status, status
from ._journal import Journal, journal
from ._lease import Lease
from ._servers import (Enqueued, Job, JobStatus, KeyedTransfer, Ledger, Length, Message, Queue,
                       SetAside, Transfer)
from ._upgrade import upgrade_point, upgrade_wanted

__all__ = [
    "Call", "CallError", "Enqueued", "Handle", "Job", "JobStatus", "Journal", "KeyedTransfer",
    "Lease", "Ledger", "Length", "Message", "Queue", "Reply", "SetAside", "Status", "Transfer",
    "journal", "status", "upgrade_point", "upgrade_wanted",
]
