/** A real peer with a recorder, a faulty network and lies. No release holds these. */
package quarry.lab.peer;
