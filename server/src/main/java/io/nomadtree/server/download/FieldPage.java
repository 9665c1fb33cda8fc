package io.nomadtree.server.download;

import io.nomadtree.server.tree.Cell;
import org.jspecify.annotations.Nullable;

/**
 * The result of a {@code FIELDS} step for the changes in {@code (since, to]}. With a patch, it also
 * serves devices that need a wider range.
 *
 * @param lastCell the end of the cells that it covers, or null if none follow
 * @param rawByteCount its size before compression
 */
record FieldPage(Page page, long since, long to, @Nullable Cell lastCell, long rawByteCount) {}
