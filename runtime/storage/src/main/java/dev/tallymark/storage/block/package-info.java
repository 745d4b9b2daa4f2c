/** The format of a file: blocks of packed arrays, in lines that each carry their own check. */
@NullMarked
package dev.tallymark.storage.block;

import org.jspecify.annotations.NullMarked;
