/** What a keeper has on its disk: records, values, inputs and lists, and what it has room for. */
package quarry.core.keepers.storage;
