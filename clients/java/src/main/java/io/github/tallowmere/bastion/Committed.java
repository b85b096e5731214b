package io.github.tallowmere.bastion;

import java.util.List;

/**
 * The result of a transaction.
 *
 * @param revision the new generation of each file that it wrote
 * @param paths of the sequential files that it made, in order
 * @param sums of its additions, in order
 */
public record Committed(long revision, List<String> paths, List<Long> sums) {}
