/**
 * Stands between a large grid's hosts and a job's keepers. A job's <em>depots</em> are peers on
 * duty that fetch its inputs and its end once, for all who ask. All that they give can be checked,
 * so a depot can only delay. See journal/depots.md.
 */
package quarry.core.keepers.depots;
