/** Real runs that each aim at one kind of fault. */
package quarry.lab.drills;
