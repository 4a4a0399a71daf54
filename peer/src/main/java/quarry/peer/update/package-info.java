/**
 * Takes up what the operator publishes: new releases, and this member's renewed certificate.
 *
 * <p>Only an archive that the charter's release key has signed is unpacked, and only if its version
 * is greater than the running one. The program that was installed by hand is never changed. It runs
 * the newest release as its child, so it can always go back.
 *
 * <p>An old {@link quarry.peer.update.Launcher} starts every later release. So its command,
 * variable and exit status, and the names in {@link quarry.peer.update.Releases}, must never
 * change.
 */
package quarry.peer.update;
