/** Rows as columns, in order of arrival: first in a write buffer, then in files. */
@NullMarked
package dev.tallymark.storage.row;

import org.jspecify.annotations.NullMarked;
