// Queues, ledgers, leases and journals for a durable program: a header-only wrapper of perdure.h.
//
// There is nothing to retry and nothing to recover: across any crash, a call takes effect at most
// once and its outcome arrives once. docs/programming.md is the guide.
#pragma once

#include "perdure/call.hpp"
#include "perdure/error.hpp"
#include "perdure/journal.hpp"
#include "perdure/lease.hpp"
#include "perdure/ledger.hpp"
#include "perdure/process.hpp"
#include "perdure/queue.hpp"
