/**
 * What the operator gives to the grid, and learns from it: releases, renewals and usage.
 *
 * <p>A publication counts only while the charter names the key that signed it, and its files only
 * by their hashes. A peer sets no timer and sends nothing until there is one. Usage is members' own
 * word, and no decision rests on it.
 */
package quarry.core.operator;
