package io.kiloshard.sql.planner;

import java.util.List;

/**
 * A statement as a sequence of steps. Each use of a table is read by exactly one step.
 *
 * @param parameterTypes the client's parameters, then the columns of the intermediate results
 * @param readsPrefix whether the first step reads only as many leading rows as fill the page that
 *     its range describes. The plan is run again with a longer prefix until the page is full
 */
record DistributedPlan(
    List<Intermediate> intermediates, Step lastStep, int[] parameterTypes, boolean readsPrefix) {}
