# Files and machines as they really are

## The temporary folder

A peer wrote four things there: SQLite, BoringSSL, the worker's agent, and an upload's sources. Moving them into the profile would fail
on a home folder that is noexec, and would still leave Windows a loaded library to delete. The folder of the program must allow programs, so a
build now unpacks both libraries beside its jar, and the jar is its own agent. Uploads go to the profile.

`-javaagent:` ends its path at the first `=`, with no escape. The worker starts in the jar's folder and names it bare. `quarry run` must keep the
user's folder, so it uses `-jar` and `Launcher-Agent-Class`.

Tried in a private mount namespace: the release under `a=b`, `JAVA_TOOL_OPTIONS=-XX:+UseG1GC`, and a full, noexec `/tmp`. A grid came up, and the command
and the Python client got the answer of `quarry run` for a job that shows whether the agent is at work. With the data drive then filled, the peers
paused and a submission was busy. With room again, they went on.

## Invitations

An invitation has no closing line, and adding one would not help those already sent. Its checksum marks its end instead: all that is not base 64 is
dropped, and the longest prefix that is followed by its own CRC is the message. Two different invitations in one mail are refused.

## macOS and Windows

None of this has run on either system.

| Claim | Checked against | Change |
|---|---|---|
| No CPU time for a child on macOS | OpenJDK's `ProcessHandleImpl_macosx.c` fills it in only for the calling process | The worker reports its own |
| `ProcessType=Background` throttles | Copies of `launchd.plist(5)`: only `Interactive` has no limits; leaving the key out still throttles | `Interactive`; the worker keeps `nice` |
| macOS 15 denies an agent its subnet | Apple's developer forums and accounts of TN3179: Terminal's children and daemons are exempt, agents are not | The doctor explains it. It runs in Terminal, so its own dial succeeds, and the sign is a peer that stays alone |
| A child without `TEMP` | Microsoft's `GetTempPathW`: it falls back to the Windows folder | Children are told the folder, and the compiler no longer uses it |
| A rename fails under a reader | Reports in Maven Resolver, Jib and others | It is tried again for half a second |
| SQLite's DLL leaks | The driver's source unpacks a copy at each start, unless it is given a folder | Nothing is unpacked |
| No BoringSSL for Windows on ARM | The five native jars of netty-tcnative 2.0.85 | The JDK's TLS. On Linux such a peer joined two with BoringSSL, and was a job's gateway |

A `for` block in `quarry.cmd` ran unconditionally under Wine 8, so it has one `if` a line.

## OSHI

Not used. A JVM with the peer's flags read the power source and the CPU load 100 times, in three runs each:

| | Private memory | CPU |
|---|---|---|
| The present probes | 19 MB | 0.35 to 0.38 s |
| OSHI 7.5.0 | 27 MB | 0.59 to 0.79 s |

A peer of a large grid is already at 200 MB. OSHI also brings 4.9 MB of jars and JNA, which unpacks one more native library at each start. It has no
class for the time since the last input, so it would have replaced little but the reading of the power source.
