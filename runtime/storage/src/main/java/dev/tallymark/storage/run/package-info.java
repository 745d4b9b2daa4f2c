/** Lists of files that cover consecutive positions, and the merges that keep them short. */
@NullMarked
package dev.tallymark.storage.run;

import org.jspecify.annotations.NullMarked;
