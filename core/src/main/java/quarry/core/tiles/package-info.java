/**
 * Groups the short tasks of a large graph into tiles, so that its holder makes one loan for many
 * tasks and never sees the edges among them. A tile is a task whose body is a connected part of the
 * graph, or some tasks side by side. It is lent, checked and recovered like any other.
 *
 * <ul>
 *   <li>A tiled graph has the result of the plain one, whatever the tasks' outcomes are.
 *   <li>It follows from the step's task and cut alone, so a checker finds the same one.
 *   <li>Tiles never wait for each other in a ring, and no tile holds a tile.
 *   <li>Any bytes are safe as a tile: its joins copy at most a few times its size.
 * </ul>
 */
package quarry.core.tiles;
