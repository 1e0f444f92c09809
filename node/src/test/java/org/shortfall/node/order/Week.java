package org.shortfall.node.order;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * One case: what happened, and how its reports were delivered.
 *
 * @param options those of {@link Firm#OPTIONS} that are listed
 * @param arrivals by {@link Call#key}, when each copy arrives. Any other call arrives as in the manual's order
 */
record Week(
        List<Event> events,
        List<String> options,
        List<Trait> traits,
        Map<String, List<Integer>> arrivals,
        List<Fault> faults) {
    enum Trait {
        OSI_SYMBOLS,
        /** Shards cut only the epochs that their ledgers ask for. */
        QUIET_SHARDS,
        /** At the end, whatever was refused is sent once more. */
        REFUSALS_RESENT,
        /** At the end, an operator dismisses what a cut-off holds back, as the flag says to if the statement has it. */
        STATED_INPUTS_DISMISSED,
        /** A second vendor reports each split and dividend too. */
        TWO_VENDORS,
        /** All cash says what it is for. */
        PURPOSES,
        /** Each opening position comes in a call of its own, and an account of cash alone has none. */
        OPENINGS_IN_PARTS,
        /** Opening positions may come again without their cut-off. */
        OPENINGS_AGAIN,
        /** Two stocks may pay the same amount. */
        LIKE_DIVIDENDS,
        /** A change of symbol states its time. */
        DATED_SYMBOL_CHANGES,
        /** An option that is delivered is also settled at its value, and not at 0. */
        SETTLED_AT_VALUE,
        /** Busts, and corrections of numbered fills, don't say when they were made. No week has it by chance. */
        UNDATED_AMENDMENTS
    }

    /**
     * The shard is away from one time until another, and then starts from a snapshot.
     *
     * @param carriedFirst it takes the firm-wide inputs that it missed before its own accounts' inputs
     */
    record Fault(int shard, int from, int until, boolean carriedFirst) {}

    boolean has(Trait trait) {
        return traits.contains(trait);
    }

    Week inManualOrder() {
        return withDelivery(Map.of(), List.of());
    }

    Week withEvents(List<Event> others) {
        return new Week(others, options, traits, arrivals, faults);
    }

    Week withDelivery(Map<String, List<Integer>> otherArrivals, List<Fault> otherFaults) {
        return new Week(events, options, traits, otherArrivals, otherFaults);
    }

    Week with(List<Trait> more) {
        return new Week(
                events, options, Stream.concat(traits.stream(), more.stream()).toList(), arrivals, faults);
    }

    /** Takes out an option, a trait or a fault. */
    Week without(Object part) {
        return new Week(events, less(options, part), less(traits, part), arrivals, less(faults, part));
    }

    List<Integer> arrivalsOf(Call call) {
        return arrivals.getOrDefault(call.key(), call.way() == Call.Way.SECOND_ROUTE ? List.of() : List.of(call.due()));
    }

    private static <T> List<T> less(List<T> all, Object part) {
        return all.stream().filter(each -> !part.equals(each)).toList();
    }
}
