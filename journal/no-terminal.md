# A volunteer with no terminal

**Problem.** Joining took a change of `PATH` and two commands, and the page's link a third. The link changes at each start of the peer, so
it cannot be a bookmark. The page was a researcher's: on a phone, a volunteer's own machine came after four other sections.

## The way in

| Option | Verdict |
|---|---|
| A window of our own, or a tray icon | Needs `java.desktop` in every archive, and a second interface to test |
| A fixed port and a lasting token, for a bookmark | Another user can take the port of a stopped peer and be sent the token. It shows nothing while the peer is stopped |
| **A command that finds the page, behind a start file and a shortcut** | Built, as `quarry open` |

If the profile's HTTP lock is held, the command opens the peer's page. Otherwise it serves a set-up page itself, behind the same `Guard` and `Router`
with a token of its own. It ends once the peer runs, or when no page has asked for half an hour.

**The token must not reach a command line,** which every user can read. A ticket for one use would only turn that into a race. So the browser gets
the name of a private file that redirects. The file is in the home folder, for as long as the command runs, because a browser from a snap can
read neither a hidden folder nor `/tmp`. No snap was tried.

**The shortcut runs the service's copy of the program.** A self-update never replaces that, and may delete any other release. The copy can be
older than the peer, so to open the page it reads only a lock and two lines of text. To start a stopped peer it restarts the service: installing
again would delete the jar that it runs from.

On macOS the archive has a `.command` and not an application, since a downloaded application is run from a random folder, away from its files.
Nothing is signed, so macOS and Windows will both ask first.

## Double taps

The last fix moved one button, and three more bugs of the kind remained. Pause became Resume under the finger. A slipped second tap met "Yes, cancel it".
Choosing a row scrolled another under the finger. All have one cause: the second tap was aimed before the first took effect.

Dropping every quick second tap would also drop a quick choice of the next row. So `taps.js` notes each button's place and words at a tap, and for one
second drops a nearby tap on any button that has appeared, moved or changed since. The second and the 120 pixels are guesses.

## Limits

The peer sends its list of limits and checks their values, so the page cannot lack one. A test fails if one has no words. A field that was edited is left
alone by updates until it is saved. The screenshots showed the state's line going from one row to two on a phone, which moves all below it. It now has two.

## A failure's line

Peers do not sign a stack trace, since it may differ between machines. The command runs the task again in its own process. The peer holds keys and
may not, so it uses the confined process that constructs root tasks: a second one, so that a slow task holds up no submission.

## What has run

From a built archive on Linux, with stand-ins for `systemctl` and `xdg-open`, Chromium joined a grid, changed a limit, saw a job and paused it. `gio launch` ran the shortcut with the
peer running, stopped, and running a later release that we had put in its `releases` folder. The macOS shortcut's script has run only on Linux. The Windows one wrote a sound link under
Wine 8, but only without `//E:JScript`, which Wine rejects. We keep that for machines where an editor has taken over `.js`. The Windows start file has not run.

## A wrong guess

The browser test hung at "Starting", and we suspected two threads probing one lock. A thread dump showed the test's stand-in for `systemctl`, whose
background shell kept the pipe open.
