/**
 * The protocols' tables in SQLite, and their payloads in files.
 *
 * <p>A write is confirmed only once it is durable. Only proven damage sets data aside, and that is
 * never overwritten.
 */
package quarry.peer.disk;
