/** A member's copy of the depot's log on its disk, with the index of its facts. */
package dev.tallymark.depot.log;
