/** Merges what a real run's processes recorded into one history, for the simulator's judge. */
package quarry.lab.records;
