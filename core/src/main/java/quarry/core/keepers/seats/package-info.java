/** Takes and gives up seats as records change, and keeps each record where it belongs. */
package quarry.core.keepers.seats;
