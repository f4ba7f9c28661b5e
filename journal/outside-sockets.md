# Sockets to the outside

## The problem

Programs fetch data and call licence servers over TCP. A connection's state lives in two kernels, and
only one of them could ever be restored.

## Where the socket lives

| Option | Verdict |
|---|---|
| In the program's host process | Its filter would have to allow network calls, and a send would pass no gate. |
| In a proxy that outlives the process | It survives the program's crash but not the machine's, which is the case that matters. It is one more part to run. |
| **In the node, for one life** | Chosen. At most once follows from the structure: a new life has no socket to send on. |

A socket is named by the call that opened it, and forgetting that call closes it. So the image needs no
second table, and a destructor needs no new way out.

## Errors that stay

Linux reports a reset once. After a `send` has taken it, `recv` gives 0, and a client that reads to the
end would take half a reply for a whole one. On Linux that needs bad luck, but here every resume resets
every connection. So a stream's error stays.

## Names

Resolving in the node would mean answering nscd's private protocol, and would serve only glibc. UDP
needed a few lines more than TCP, and lets any resolver run unchanged, with its answers in the log.

## Listeners

A listener on the host would be lost at each move. One inside the image is an `AF_UNIX` socket under
another address, and is checkpointed with the rest.
