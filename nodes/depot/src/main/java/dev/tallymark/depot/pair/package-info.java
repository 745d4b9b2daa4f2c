/** How the nodes of a site keep one log on two disks. */
package dev.tallymark.depot.pair;
