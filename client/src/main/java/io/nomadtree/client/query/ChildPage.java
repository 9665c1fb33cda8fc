package io.nomadtree.client.query;

import io.nomadtree.client.view.TreeNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a {@link ChildQuery}.
 *
 * @param next null on the last page. It stays valid while the children change
 */
public record ChildPage(List<TreeNode> nodes, @Nullable String next) {}
