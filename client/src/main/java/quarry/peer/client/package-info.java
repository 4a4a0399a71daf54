/** The Java client, which the command and the HTTP API use too. It verifies all that it is told. */
package quarry.peer.client;
