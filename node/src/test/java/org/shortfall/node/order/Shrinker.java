package org.shortfall.node.order;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Takes from a failing week whatever it can, while the same account still fails in the same way. */
final class Shrinker {
    Week week;
    Verdict failure;

    Shrinker(Week failing, Verdict failure) {
        week = failing;
        this.failure = failure;
        attempt(week.inManualOrder());
        Week before;
        do {
            before = week;
            dropEvents();
            simplifyOpenings();
            simplifyDelivery();
            Stream.of(week.options(), week.traits(), week.faults())
                    .flatMap(List::stream)
                    .forEach(part -> attempt(week.without(part)));
        } while (!week.equals(before));
    }

    private void dropEvents() {
        for (int size = Math.max(1, week.events().size() / 4); size > 0; size /= 2) {
            for (int from = 0; from < week.events().size(); ) {
                List<Event> rest = new ArrayList<>(week.events());
                rest.subList(from, Math.min(rest.size(), from + size)).clear();
                from += attempt(week.withEvents(rest)) ? 0 : size;
            }
        }
    }

    private void simplifyOpenings() {
        for (int i = 0; i < week.events().size(); i++) {
            if (week.events().get(i) instanceof Event.Opening opening) {
                Event.Opening kept = opening;
                Event.Opening plain = new Event.Opening(kept.time(), kept.account(), kept.cash(), 0, kept.positions());
                kept = replace(i, plain) ? plain : kept;
                for (String instrument : new TreeMap<>(opening.positions()).keySet()) {
                    Map<String, Integer> fewer = new HashMap<>(kept.positions());
                    fewer.remove(instrument);
                    plain = new Event.Opening(kept.time(), kept.account(), kept.cash(), kept.euros(), fewer);
                    kept = replace(i, plain) ? plain : kept;
                }
            }
        }
    }

    private boolean replace(int index, Event event) {
        List<Event> events = new ArrayList<>(week.events());
        events.set(index, event);
        return attempt(week.withEvents(events));
    }

    private void simplifyDelivery() {
        Map<String, List<Integer>> used = new TreeMap<>();
        List<Call> calls = new Author(week).calls;
        calls.stream()
                .filter(call -> week.arrivals().containsKey(call.key()))
                .forEach(call -> used.put(call.key(), week.arrivalsOf(call)));
        week = week.withDelivery(used, week.faults());
        for (Call call : calls) {
            if (used.containsKey(call.key()) && !arrive(call, null)) {
                for (Integer copy : week.arrivalsOf(call)) {
                    List<Integer> others = new ArrayList<>(week.arrivalsOf(call));
                    if (others.remove((Object) copy) && !others.isEmpty()) {
                        arrive(call, others);
                    }
                }
            }
        }
    }

    /** With null, the call comes as in the manual's order. */
    private boolean arrive(Call call, List<Integer> times) {
        Map<String, List<Integer>> arrivals = new HashMap<>(week.arrivals());
        arrivals.compute(call.key(), (_, _) -> times);
        return attempt(week.withDelivery(arrivals, week.faults()));
    }

    private boolean attempt(Week smaller) {
        if (smaller.equals(week)) {
            return false;
        }
        Optional<Verdict> same = Verdict.of(smaller).stream()
                .filter(verdict ->
                        verdict.kind() == failure.kind() && verdict.account().equals(failure.account()))
                .findFirst();
        if (same.isPresent()) {
            week = smaller;
            failure = same.get();
        }
        return same.isPresent();
    }

    /** The kinds of its calls in the order of their times, with a mark on those that are out of place. */
    String shape() {
        List<String> words = new ArrayList<>();
        for (Call call : new Author(week).calls) {
            List<Integer> times = week.arrivalsOf(call);
            if (times.isEmpty()) {
                if (call.isTradeOrCash()) {
                    words.add("lost");
                }
                continue;
            }
            String word = call.key().split(" ", -1)[1]
                    + (times.getFirst() > call.due() ? "(late)" : times.getFirst() < call.due() ? "(early)" : "")
                    + (times.size() > 1 ? "(twice)" : "");
            if (!word.matches("account|positions") && !word.equals(words.isEmpty() ? "" : words.getLast())) {
                words.add(word);
            }
        }
        week.faults().forEach(fault -> words.add(fault.from() == fault.until() ? "restore" : "away"));
        return failure.kind() + " " + String.join(" ", words);
    }

    String report() {
        List<String> lines = new ArrayList<>();
        lines.add(shape() + " " + week.traits());
        if (failure.kind() == Verdict.Kind.THROWN) {
            new Author(week)
                    .calls.forEach(call -> lines.add(
                            week.arrivalsOf(call).stream().map(When::text).toList() + "  " + call));
        } else {
            Run run = new Run(week);
            run.author.setup.stream()
                    .filter(row -> row.kind().equals("instruments")
                            && run.log.stream()
                                    .anyMatch(line ->
                                            line.contains("=" + row.cells().get("instrument") + ",")))
                    .forEach(row -> lines.add(When.text(0) + "  " + row));
            lines.addAll(run.log);
            run.author.calls.stream()
                    .filter(call ->
                            call.isTradeOrCash() && week.arrivalsOf(call).isEmpty())
                    .forEach(call -> lines.add("Never sent    " + call));
        }
        String who = failure.account().isEmpty()
                ? ""
                : "%s, in shard %d: ".formatted(failure.account(), TwoShards.CONFIG.shardOf(failure.account()));
        lines.add("=> " + who + failure.why());
        return String.join("\n    ", lines);
    }
}
