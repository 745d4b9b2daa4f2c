/** Indexes by key: to the last row of each, and to the rows of a hot key by their clocks. */
@NullMarked
package dev.tallymark.storage.key;

import org.jspecify.annotations.NullMarked;
