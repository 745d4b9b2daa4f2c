/** Rows and their indexes together, as one table that is appended to, saved and opened. */
@NullMarked
package dev.tallymark.storage.table;

import org.jspecify.annotations.NullMarked;
