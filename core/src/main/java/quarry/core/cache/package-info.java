/** A bounded map that forgets what was used least lately. */
package quarry.core.cache;
