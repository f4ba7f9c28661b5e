# A rebind erased a dequeued message that no program was given

**How it showed.** A consumer had a dequeue answered and unread when its queue's server was rebound to its own intact folder. The message was gone.

**Found by.** A tester of the clients, by reading.

**Cause.** The server cannot ask a stale handle which messages were claimed, and took all of them to be.

**Fix.** It sets them aside, with a reason that says that they may have been given.

**Test.** `test_a_rebind_keeps_a_dequeued_message_that_may_never_have_been_given`.

**Cost.** After a rebind the operator also finds the latest message of each living consumer, which most likely had it. They name no taker.

**The lab.** `dark-rack` rebinds a queue server, and then broke P5: the checker counted those messages as still in their queues.
It had left them out while they were kept as dequeued, and now also does once a rebind has set them aside for that reason. Any other message that is set aside still counts.
A second reader agreed that the checker was wrong, and saw two gaps, now closed: it also asks that the disk was rebound, and that the message does not wait as well.
`KeptMessage.*` shows the excuse, and four cases that still break P5. Two of those failed under the first rule.

**Failed attempts.** None.

**Second reader.** On SQLite and on Redis, a rebind set aside the unread message and a living consumer's latest, and none of an ended consumer. The unread one was requeued in its place after a crash.
