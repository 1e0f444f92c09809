package org.shortfall.node.order;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.shortfall.client.Ack;
import org.shortfall.client.Break;
import org.shortfall.client.Reconciler;
import org.shortfall.client.Statement;
import org.shortfall.ledger.backoffice.bookings.Suspended;
import org.shortfall.model.CutOff;
import org.shortfall.model.Dismissal;
import org.shortfall.model.Input;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.LoadNotice;
import org.shortfall.model.Margin;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.Tick;
import org.shortfall.model.UnknownTime;

/** Delivers a week to two shards, and keeps what became of each call and each account. */
final class Run {
    /** The refusal says why one of the account's own inputs never got in, or is null. */
    record Ending(Figures figures, Margin margin, String refusal) {}

    /** A statement that was applied, with the currencies in which it had a break. */
    record Booked(String account, int time, Set<String> cashBreaks) {}

    private record Step(int time, Runnable action) {}

    final Week week;
    final Author author;
    final Map<String, Ending> endings = new TreeMap<>();
    final List<String> log = new ArrayList<>();

    /** The calls of which no copy got in, with the cause. */
    final Map<Call, String> refused = new HashMap<>();

    /** The accounts that have had a trade lost, a break in a holding, or an input dismissed. */
    final Set<String> withStatedShares = new HashSet<>();

    private final List<Booked> statements = new ArrayList<>();
    private final TwoShards cluster = new TwoShards();
    private final Set<Call> taken = new HashSet<>();
    private final List<Call> unanswered = new ArrayList<>();
    private int now;

    Run(Week week) {
        this.week = week;
        author = new Author(week);
        author.calls.stream()
                .filter(call -> call.isTradeOrCash() && week.arrivalsOf(call).isEmpty())
                .forEach(call -> author.lastUnreported.merge(call.account(), call.time(), Math::max));
        author.calls.stream()
                .filter(call -> call.isTrade() && week.arrivalsOf(call).isEmpty())
                .forEach(call -> withStatedShares.add(call.account()));
        advance(0, true);
        author.setup.forEach(row -> cluster.submit(read(row)).requireNotRefused());
        List<Step> steps = new ArrayList<>();
        for (Call call : author.calls) {
            week.arrivalsOf(call).forEach(time -> steps.add(new Step(time, () -> send(call))));
        }
        for (Week.Fault fault : week.faults()) {
            steps.add(new Step(fault.from(), () -> leave(fault)));
            steps.add(new Step(fault.until(), () -> comeBack(fault)));
        }
        steps.sort(Comparator.comparingInt(Step::time));
        for (Step step : steps) {
            advance(step.time, !week.has(Week.Trait.QUIET_SHARDS));
            step.action.run();
        }
        advance(When.END + When.MINUTE, true);
        // A price is always sent again, as nothing waits for a symbol that is not defined yet, and an old mark is only
        // stale.
        author.calls.stream()
                .filter(call -> refused.containsKey(call) && (call.isPrice() || week.has(Week.Trait.REFUSALS_RESENT)))
                .toList()
                .forEach(this::send);
        if (week.has(Week.Trait.STATED_INPUTS_DISMISSED)) {
            cluster.shards.forEach(this::dismissWhatWasStated);
        }
        advance(When.END + When.HOUR, true);
        for (String account : author.model.accounts.keySet()) {
            endings.put(
                    account,
                    new Ending(
                            cluster.figures(account), cluster.shardOf(account).margin(account), refusalOf(account)));
        }
    }

    List<Booked> statementsOf(String account) {
        return statements.stream()
                .filter(booked -> booked.account.equals(account))
                .toList();
    }

    /** A true statement adds nothing unless a report was lost, so only then does its refusal explain anything. */
    private String refusalOf(String account) {
        int lostAt = author.lastUnreported.getOrDefault(account, Integer.MAX_VALUE);
        boolean isMadeUp = taken.stream().anyMatch(call -> isStatement(call, account, lostAt));
        if (lostAt != Integer.MAX_VALUE
                && author.calls.stream().noneMatch(call -> isStatement(call, account, lostAt))) {
            return "no statement has what was lost";
        }
        return author.calls.stream()
                .filter(call -> account.equals(call.account()) && refused.containsKey(call))
                .filter(call -> call.way() != Call.Way.RECONCILE || (call.time() > lostAt && !isMadeUp))
                .filter(call -> call.way() != Call.Way.SECOND_ROUTE)
                .map(refused::get)
                .findFirst()
                .orElse(null);
    }

    private static boolean isStatement(Call call, String account, int after) {
        return call.way() == Call.Way.RECONCILE && account.equals(call.account()) && call.time() > after;
    }

    private void dismissWhatWasStated(Shard shard) {
        for (Suspended held : shard.<List<Suspended>>await(done -> shard.ledger.suspense(1000, done))) {
            if (held.waitsFor().contains("If that has it, dismiss it")
                    && held.input() instanceof Input.ForAccount own) {
                cluster.submit(new Dismissal(own.account(), held.position(), "kim", "the statement has it"))
                        .requireNotRefused();
                withStatedShares.add(own.account());
                note("dismiss " + held.reason().input());
            }
        }
    }

    private void advance(int time, boolean cutEpoch) {
        now = time;
        cluster.shards.forEach(shard -> shard.advance(When.ns(time), cutEpoch));
    }

    private void leave(Week.Fault fault) {
        cluster.shards.get(fault.shard() - 1).away = true;
        note("shard " + fault.shard() + " goes away");
    }

    private void comeBack(Week.Fault fault) {
        Shard shard = cluster.shards.get(fault.shard() - 1);
        note("shard " + fault.shard() + " is back, from a snapshot"
                + (fault.carriedFirst() ? "" : ", and takes the calls that waited before what is carried to it"));
        shard.restoreFromSnapshot();
        shard.away = false;
        shard.advance(When.ns(now), true);
        if (fault.carriedFirst()) {
            cluster.carry();
        }
        List<Call> again = List.copyOf(unanswered);
        unanswered.clear();
        again.forEach(this::send);
        cluster.carry();
    }

    private void send(Call call) {
        if (call.way() == Call.Way.FEED) {
            cluster.publish((Tick) read(call.rows().getFirst()));
            note(call.toString());
            return;
        }
        if (call.account() == null
                ? !cluster.canTake(read(call.rows().getFirst()))
                : cluster.shardOf(call.account()).away) {
            unanswered.add(call);
            return;
        }
        if (isUndatedOpening(call) && !isCopy(call)) {
            return;
        }
        try {
            String outcome = call.way() == Call.Way.RECONCILE ? reconcile(call) : load(call);
            taken.add(call);
            refused.remove(call);
            note(call + "  -> " + outcome);
        } catch (InvalidInputException e) {
            if (!taken.contains(call)) {
                refused.put(call, e.getMessage());
            }
            note(call + "  -> REFUSED: " + e.getMessage());
        }
    }

    private static boolean isUndatedOpening(Call call) {
        return call.key().endsWith(" undated");
    }

    /** If it came first, it would be taken to be in the shares of its arrival, as the manual says. */
    private boolean isCopy(Call call) {
        return taken.stream()
                .anyMatch(other -> other.way() == Call.Way.OPEN && other.rows().containsAll(call.rows()));
    }

    private boolean isLastOfItsOpening(Call call) {
        return author.calls.stream()
                .filter(other -> other.way() == Call.Way.OPEN && other.account().equals(call.account()))
                .allMatch(other -> other.equals(call) || taken.contains(other));
    }

    private String load(Call call) {
        if (isUndatedOpening(call)) {
            cluster.submit(UnknownTime.ofPositions(call.account())).requireNotRefused();
        } else if (call.way() == Call.Way.OPEN) {
            new Reconciler(cluster.client()).cutOff(List.of(CutOff.ofOpening(call.account(), When.ns(call.time()))));
        }
        List<Ack> acks = cluster.submitAll(call.rows().stream().map(this::read).toList());
        for (Ack ack : acks) {
            if (!(call.isPrice() && ack.isSuperseded())) {
                ack.requireNotRefused();
            }
            if (ack.outcome() == Outcome.CONFLICT) {
                throw new InvalidInputException("conflict " + ack.reason());
            }
        }
        if (call.way() == Call.Way.OPEN && isLastOfItsOpening(call)) {
            cluster.submit(LoadNotice.endOfOpening(call.account())).requireNotRefused();
        }
        return acks.stream().map(ack -> ack.outcome().toString()).collect(Collectors.joining(" "));
    }

    private String reconcile(Call call) {
        Statement statement = Statement.withBooks();
        for (Row row : call.rows()) {
            if (row.kind().equals("balance")) {
                statement.addCash(
                        call.account(),
                        row.cells().get("currency"),
                        new BigDecimal(row.cells().get("amount")));
            } else {
                statement.add((OpeningPosition) read(row));
            }
        }
        List<Break> breaks = new Reconciler(cluster.client())
                .apply(statement, When.instant(call.time()), "kim", "the day's statement")
                .value();
        if (breaks.stream().anyMatch(found -> !found.instrument().isEmpty())) {
            withStatedShares.add(call.account());
        }
        statements.add(new Booked(
                call.account(),
                call.time(),
                breaks.stream()
                        .filter(found -> found.instrument().isEmpty())
                        .map(Break::currency)
                        .collect(Collectors.toSet())));
        return breaks.stream()
                .map(found -> "%s%s %s%s%s"
                        .formatted(
                                found.instrument(),
                                found.currency(),
                                Row.text(found.difference()),
                                found.heldBack() ? " held back" : "",
                                found.unpaidDividends() ? " unpaid" : ""))
                .collect(Collectors.joining(", ", "breaks [", "]"));
    }

    private Input read(Row row) {
        return new RowFields(row, When.ns(now)).input();
    }

    private void note(String line) {
        log.add(When.text(now) + "  " + line);
    }
}
