# A peer that only stopped reading was cut off after 30 s

**How it showed.** `TCP_USER_TIMEOUT` was meant for silent peers, but tcp(7) also applies it to bytes that wait behind a closed window. A stopped command, or one behind a pager, has such a window.

**Fix.** While a link has bytes waiting, it looks at its socket every 10 s. It lifts the limit if the peer answers, and sets it again if not, or when the link closes.

**Not chosen.** Without the option, Linux retransmits to a dead machine for about 15 minutes, also after the socket has been closed.

**Cost.** A peer that dies behind a closed window is noticed only after two probes, which are up to two minutes apart.

**Test.** `DialledSocket.HasNoTimeLimitOnlyWhileBytesWaitForAPeerThatAnswers`.
