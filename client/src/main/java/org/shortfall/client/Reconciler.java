package org.shortfall.client;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.shortfall.model.CutOff;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.StatementAdjustment;
import org.shortfall.model.StatementAdjustment.OfPosition;
import org.shortfall.model.Times;
import org.shortfall.protocol.service.AccountStatement;
import org.shortfall.protocol.service.Inventory;
import org.shortfall.protocol.service.Query;

/**
 * Compares statements with the cluster's accounts, and books the breaks. Its calls block, so don't make them from a
 * handler. A statement that can't be used throws {@link InvalidInputException} before anything is changed.
 */
public final class Reconciler {
    /** An account is compared again if another statement or load changes its past in the moment before it is adjusted. */
    private static final int MOST_ATTEMPTS = 4;

    /** Past this many names, a request for the whole shard is smaller and hardly slower. */
    private static final int MOST_NAMES_ASKED = 20_000;

    private static final int CUT_OFFS_AT_ONCE = 1024;

    private record Compared(
            SortedMap<Integer, Reason> behind,
            String account,
            long position,
            boolean halfLoaded,
            Comparison comparison) {}

    private final ShortfallClient client;

    private final long mostBreaks;
    private final Caller caller;

    public Reconciler(ShortfallClient client) {
        this(client, Long.MAX_VALUE, Caller.now());
    }

    /** For a process that has other work. A statement with more breaks than this fails as overloaded, and changes nothing. It books nothing more once the caller has gone. */
    public Reconciler(ShortfallClient client, long mostBreaks, Caller caller) {
        this.caller = caller;
        this.client = client;
        this.mostBreaks = mostBreaks;
    }

    /**
     * The breaks as of the cut-off, in order of account. Whatever is dated after it is left out. Nothing changes.
     *
     * @param cutOff one in the last nanosecond of a quarter of an hour stands for a date, as in {@link org.shortfall.model.TradeDays#cutOffOf}
     */
    public Seen<List<Break>> compare(Statement statement, Instant cutOff) {
        return seen(compare(statement, statement.accounts(), Times.toNs(cutOff), false));
    }

    /**
     * Books the breaks and returns them. If it fails part of the way, call it again with the same cut-off. Every account
     * needs a balance, unless the statement is {@linkplain Statement#positionsOnly of positions only}. An account whose
     * breaks are {@linkplain Break#heldBack held back} is flagged until a later statement is booked.
     *
     * @param reason names the statement, for the record
     */
    public Seen<List<Break>> apply(Statement statement, Instant cutOff, String operator, String reason) {
        Limits.name("operator", operator);
        Limits.name("reason", reason);
        statement.requireCash();
        long cutOffNs = Times.toNs(cutOff);
        // This first look only finds what is wrong with the statement. Its breaks could still change by a late fill.
        compare(statement, statement.accounts(), cutOffNs, true);
        requireCallerWaits();
        cutOff(statement.accounts().stream()
                .map(account -> new CutOff(account, cutOffNs, statement.hasCashOf(account)))
                .toList());
        try {
            return bookBreaks(statement, cutOffNs, operator, reason);
        } catch (InvalidInputException e) {
            throw new PartlyAppliedException(e);
        } catch (ShortfallException e) {
            throw e.reason() == ShortfallException.Reason.INVALID
                    ? new PartlyAppliedException(e)
                    : e.despite("its cut-offs are set");
        }
    }

    private Seen<List<Break>> bookBreaks(Statement statement, long cutOffNs, String operator, String reason) {
        Map<String, Compared> booked = new HashMap<>();
        Set<String> left = statement.accounts();
        for (int attempt = 0; !left.isEmpty(); attempt++) {
            if (attempt == MOST_ATTEMPTS) {
                throw ShortfallException.unavailable(
                        "account " + left.iterator().next() + " is being changed by another statement or load");
            }
            List<Compared> compared = compare(statement, left, cutOffNs, true);
            requireCallerWaits();
            compared.forEach(account -> booked.putIfAbsent(account.account, account));
            left = book(compared.stream()
                    .flatMap(account -> adjustments(account, cutOffNs, operator, reason).stream())
                    .toList());
        }
        return seen(booked.values());
    }

    /** A caller that has given up may book a corrected statement. If it still waits after a comparison, that comes later, and voids it. */
    private void requireCallerWaits() {
        if (!await(caller.isWaiting().toCompletableFuture())) {
            throw ShortfallException.unavailable("the caller has gone");
        }
    }

    /** Sets accounts' cut-offs, or none if any would be refused. An opening's is {@link CutOff#ofOpening}. */
    public void cutOff(List<CutOff> cutOffs) {
        if (cutOffs.size() > 1) {
            send(cutOffs.stream().map(CutOff::asTrial).toList());
        }
        send(cutOffs);
    }

    private void send(List<CutOff> cutOffs) {
        for (int from = 0; from < cutOffs.size(); from += CUT_OFFS_AT_ONCE) {
            List<CutOff> some = cutOffs.subList(from, Math.min(cutOffs.size(), from + CUT_OFFS_AT_ONCE));
            await(client.submitAll(some)).forEach(Ack::requireNotRefused);
        }
    }

    private List<Compared> compare(Statement statement, Collection<String> accounts, long cutOffNs, boolean toAdjust) {
        Map<Integer, List<String>> byShard =
                accounts.stream().collect(Collectors.groupingBy(client.cluster()::shardOf));
        Map<Integer, CompletableFuture<Seen<Inventory>>> asked = new TreeMap<>();
        byShard.forEach((shard, names) -> asked.put(
                shard,
                client.query(
                        shard,
                        new Query.Holdings(names.size() > MOST_NAMES_ASKED ? null : names, cutOffNs),
                        Consistency.CONFIRMED)));
        List<Compared> compared = new ArrayList<>();
        AtomicLong breaks = new AtomicLong();
        asked.forEach((shard, inventory) -> compared.addAll(
                compare(statement, byShard.getOrDefault(shard, List.of()), await(inventory), cutOffNs, toAdjust)
                        .map(account -> counted(account, breaks))
                        .toList()));
        return compared;
    }

    private Compared counted(Compared account, AtomicLong breaks) {
        if (breaks.addAndGet(account.comparison.breaks().size()) > mostBreaks) {
            throw new ShortfallException(
                    ShortfallException.Reason.OVERLOADED,
                    "the statement has over " + mostBreaks
                            + " breaks, which is more than this node has room for: use 'shortfall reconcile'");
        }
        return account;
    }

    private static Stream<Compared> compare(
            Statement statement, List<String> accounts, Seen<Inventory> seen, long cutOffNs, boolean toAdjust) {
        Inventory inventory = seen.value();
        Map<String, Inventory.Packed> defined = new HashMap<>();
        inventory.accounts().forEach(packed -> defined.put(packed.account(), packed));
        Function<String, Inventory.Article> articles = articlesOf(inventory);
        return accounts.parallelStream().map(account -> {
            Inventory.Packed packed = defined.get(account);
            if (packed == null && toAdjust) {
                throw new InvalidInputException("account " + account + " is not defined");
            } else if (packed != null) {
                packed.requireNoStatementAfter(cutOffNs);
            }
            AccountStatement booked =
                    packed == null ? new AccountStatement(account, List.of(), new TreeMap<>()) : inventory.open(packed);
            return new Compared(
                    seen.behind(),
                    account,
                    inventory.tag().position(),
                    packed != null && packed.halfLoaded(),
                    new Comparison(
                            booked,
                            packed == null ? List.of() : packed.amendments(),
                            packed == null ? List.of() : packed.dividends(),
                            packed != null && packed.inexact(),
                            statement.of(account),
                            statement.isByBook(),
                            articles,
                            toAdjust));
        });
    }

    private static Function<String, Inventory.Article> articlesOf(Inventory inventory) {
        Map<String, Inventory.Article> byName = new HashMap<>();
        inventory.instruments().forEach(article -> byName.put(article.name(), article));
        return name -> {
            Inventory.Article known = byName.get(name);
            if (known == null || known.use() != Inventory.Use.MERGED) {
                known = byName.get(inventory.aliases().getOrDefault(name, name));
            }
            return known != null ? known : new Inventory.Article(name, Inventory.Use.UNDEFINED, null, null);
        };
    }

    private static List<StatementAdjustment> adjustments(
            Compared account, long cutOffNs, String operator, String reason) {
        long run = ThreadLocalRandom.current().nextLong();
        if (account.comparison.isHeldBack()) {
            // An adjustment that is begun and not finished keeps the account flagged.
            return List.of(new StatementAdjustment(
                    account.account,
                    cutOffNs,
                    account.position,
                    run,
                    0,
                    false,
                    List.of(),
                    List.of(),
                    operator,
                    reason));
        }
        List<OfPosition> lines = account.comparison.positionAdjustments();
        List<StatementAdjustment> parts = new ArrayList<>();
        boolean done = lines.isEmpty() && account.comparison.cashAdjustments().isEmpty() && !account.halfLoaded;

        for (int from = 0; !done; from += StatementAdjustment.MAX_LINES) {
            int to = Math.min(lines.size(), from + StatementAdjustment.MAX_LINES);
            done = to == lines.size();
            parts.add(new StatementAdjustment(
                    account.account,
                    cutOffNs,
                    account.position,
                    run,
                    parts.size(),
                    done,
                    lines.subList(from, to),
                    done ? account.comparison.cashAdjustments() : List.of(),
                    operator,
                    reason));
        }
        return parts;
    }

    /** Sends a little at a time, so that parts keep their order and fills never queue long. Returns those in conflict. */
    private Set<String> book(List<StatementAdjustment> adjustments) {
        Set<String> inConflict = new HashSet<>();
        for (int from = 0, to = 0; from < adjustments.size(); from = to) {
            for (int lines = 0; to < adjustments.size() && lines < StatementAdjustment.MAX_LINES; to++) {
                lines += 1 + adjustments.get(to).lineCount();
            }
            List<Ack> acks = await(client.submitAll(adjustments.subList(from, to)));
            for (int i = 0; i < acks.size(); i++) {
                acks.get(i).requireNotRefused();
                if (acks.get(i).outcome() == Outcome.CONFLICT) {
                    inConflict.add(adjustments.get(from + i).account());
                }
            }
        }
        return inConflict;
    }

    private Seen<List<Break>> seen(Collection<Compared> compared) {
        SortedMap<Integer, Reason> behind = new TreeMap<>();
        compared.forEach(account -> behind.putAll(account.behind));
        Stream<Break> breaks = compared.stream().flatMap(account -> account.comparison.breaks().stream());

        return new Seen<>(breaks.sorted(Break.ORDER).toList(), client.token(), List.of(), behind, System.nanoTime());
    }

    private static <T> T await(CompletableFuture<T> call) {
        try {
            return call.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof ShortfallException failure ? failure : e;
        }
    }
}
