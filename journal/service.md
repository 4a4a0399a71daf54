# The service, and the archive on another machine

**Problem.** The service's files had only been parsed, and the archive had only run on the machine that built it. So we
booted Debian 12 with systemd 252 in `systemd-nspawn`, with no Java and no checkout, and ran a grid of nine there as two
ordinary users. That container's own filter denies Landlock's calls unless `--system-call-filter` lists them; the peer
reported that correctly.

## What broke

| Seen | Cause | Now |
|---|---|---|
| `run`, `submit` and `demo` crashed, and workers find their classes the same way | a class from the class archive gives the build's folder as its code source, and null if that is gone. The release test passed by using the build's jar | the jar is found as a resource, and the build deletes its folder |
| `install` reported success for a mistyped option or a busy port | it returned when systemd had started a process | it parses the options first, and waits for the peer's status or its reason |
| a second profile took the first one's unit, and did not start | one name for all | the name has a hash of the profile's path |
| installing after a failure took 26 s | `enable --now` waits for the restart that is due | it stops the unit first |
| with no bus, `install` stopped the peer and deleted the working service | it asked systemd last | it asks first |
| the doctor told a revoked member to add a contact | one advice for every failure | a lasting refusal is the problem |
| under Wine, the profile was inside the program's folder | `quarry.cmd` set `home`, which on Windows is `HOME` | another name |

## Nice did almost nothing

We took nice 19 to mean that job code yields. With autogroups, Linux first shares the CPU equally between sessions, and a
service is a session. One run each, with the worker and another session's busy loop pinned to one core for 3 s:

| The session's autogroup | Worker's share |
|---|---|
| nice 0 | 39% |
| **nice 10** | 7% |
| nice 19 | 1% |

The peer shares that session and must answer in time, hence 10. `CPUWeight=10` should do the same where the user's systemd has
the CPU controller; this machine could not give it one. A session of its own for the worker would also cover a peer in a
terminal. It was not built, because it would change how every local grid and benchmark is scheduled.

## Smaller choices

- The service has a copy of the class archive beside its jar. With it the peer and its worker had 64 and 43 MB of private
  memory, and without it 84 and 53 MB (one reading each, at work, of builds some commits apart). It costs disk in the profile.
- An upgrade keeps the last options, since a server that loses `--dedicated --advertise` stops being a keeper unnoticed.
- Windows documents `RestartOnFailure` in its protocol specification (MS-TSCH 2.5.4.2) as covering a failure to start. A
  timer with `IgnoreNew` replaces it. We compared the triggers with that specification by eye, and ran no schema check.
- `launchctl load` has no way to replace a loaded definition, so every install removes the old one first.
- Windows does not tell a process's arguments (Wine agrees), by which `grid down` knew its peers. There it uses their locks.

## An upgrade across protocol versions

There is only one protocol so far, so we made two more archives that claim versions 1 to 2 and 2 to 3. Nine services went from
the first archive to the second, one at a time, while a job ran; its answer was right. Once they were on the third, a peer of the
first was told to upgrade, by `volunteer` and `doctor`, and joined when it had. The messages themselves did not differ.

## Wine

conda-forge's Windows JDK was 24, so the classes were relabelled for it and no job could be compiled. Wine 8 crashes in
`NetworkInterface.getAll`, which `SecureRandom` calls to seed itself. That rules out every command that makes a key or writes a
profile. This is what has run on each system:

| System | Has run | Has not |
|---|---|---|
| Linux x86-64 | the archive in a Debian 12 container with no Java, under systemd 252: install, crash, stop, logout, upgrade and leave. `scripts/test-service` repeats most of that | a real battery, a desktop's idle hint, and `CPUWeight`, as the test machine gave systemd no CPU controller |
| Windows | under Wine 8: the command lines that `quarry.cmd` makes, and with JDK 24 `volunteer`, `limits` and `service show`; reading the power source and the last input; lowering a process's priority. Wine's `schtasks` takes the task | `join`, a peer, a job, an HTTP submission, replacing a file that is open, the service and exit statuses. Wine 8 crashes when Java lists the network interfaces |
| macOS | `plistutil` and Python's `plistlib` read the agent's file; the parsers of `pmset` and `ioreg` read sample output | everything else, including the agent's priority and the rule for the local network. The launcher needs `readlink -f` |

Where there is no BoringSSL, as on Windows on ARM, a peer uses the JDK's TLS. That has run only on Linux.
