/** Serves clients by asking the keepers. Nothing that a gateway keeps is needed by anyone. */
package quarry.core.keepers.gateway;
