package org.shortfall.ledger.backoffice.flags;

import static java.util.stream.Collectors.groupingBy;
import static org.shortfall.ledger.backoffice.flags.Connection.LEASE_NS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.names.Names;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.model.RuleChange;
import org.shortfall.model.SessionBookmark;
import org.shortfall.model.SessionDeclarations;
import org.shortfall.model.SessionDeclarations.Declaration;
import org.shortfall.model.SessionProgress;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.protocol.Smile;

/** What the configuration states of each FIX session: when it is due, which sessions are its copies, and whose trades it carries. */
public final class DeclaredSessions implements Section {
    private record Entry(
            Declaration declared, Attendance attendance, Coverage coverage, CopyCounts counts, BrokerWatch broker) {}

    public final AwaitedLegs awaitedLegs = new AwaitedLegs();

    private final Gaps gaps;
    private final Names accountNames;
    private final Runnable onRestored;
    private volatile SessionDeclarations latest = new SessionDeclarations(List.of());
    private final Map<String, Entry> entries = new TreeMap<>();

    /** For each session, the sessions of each other copy of its source. */
    private final Map<String, List<List<Entry>>> otherCopies = new HashMap<>();

    /** Only for the sources whose sessions all list their accounts. */
    private final Map<String, SourceAccounts> accountsBySource = new HashMap<>();

    private final Map<String, String> spreadsBySource = new HashMap<>();

    /** The sources that a session extends by a tag. */
    private final NavigableSet<String> hubs = new TreeSet<>();

    private final Set<String> sources = new HashSet<>();

    /** What version 8 added to each session's record. It is restored after the rest. */
    public final Section checks = new Section() {
        @Override
        public Items freeze() {
            List<byte[]> items = new ArrayList<>();
            for (Entry entry : has(RuleChange.COPIES_STAND_IN_ONCE_PROVED) ? entries.values() : List.<Entry>of()) {
                ByteWriter out = new ByteWriter().string(entry.declared.session());
                entry.counts.writeMatchesTo(out);
                entry.broker.writeTo(out);
                items.add(out.toArray());
            }
            return Items.of(items, (item, out) -> out.bytes(item));
        }

        @Override
        public void restore(ByteReader item) {
            ByteReader in = new ByteReader(item.bytes());
            Entry entry = Objects.requireNonNull(entries.get(in.string()));
            entry.counts.restoreMatches(in);
            entry.broker.restore(in);
        }
    };

    private final Set<String> withLegsByKey = new HashSet<>();

    DeclaredSessions(Gaps gaps, Names accountNames, Runnable onRestored) {
        this.onRestored = onRestored;
        this.gaps = gaps;
        this.accountNames = accountNames;
    }

    /** May be called from any thread. */
    public SessionDeclarations latest() {
        return latest;
    }

    Verdict take(SessionDeclarations declarations) {
        if (declarations.equals(latest)) {
            return Verdict.DUPLICATE;
        }
        latest = declarations;
        Map<String, Entry> dropped = new TreeMap<>(entries);
        entries.clear();
        for (Declaration declared : declarations.sessions()) {
            Entry before = dropped.remove(declared.session());
            Entry entry = before == null
                    ? new Entry(
                            declared,
                            new Attendance(declared, gaps),
                            new Coverage(),
                            new CopyCounts(),
                            new BrokerWatch())
                    : new Entry(declared, before.attendance, before.coverage, before.counts, before.broker);
            entry.attendance.redeclare(declared);
            entries.put(declared.session(), entry);
        }
        dropped.values().forEach(entry -> entry.attendance.closeGap());
        otherCopies.clear();
        accountsBySource.clear();
        spreadsBySource.clear();
        hubs.clear();
        sources.clear();
        withLegsByKey.clear();
        entries.values().stream()
                .collect(groupingBy(entry -> entry.declared.source()))
                .forEach(this::index);
        return Verdict.SAVED;
    }

    private void index(String source, List<Entry> sessions) {
        sources.add(source);
        for (Entry entry : sessions) {
            Map<String, List<Entry>> byCopy =
                    new TreeMap<>(sessions.stream().collect(groupingBy(each -> each.declared.copy())));
            byCopy.remove(entry.declared.copy());
            otherCopies.put(entry.declared.session(), List.copyOf(byCopy.values()));
            if (entry.declared.extendsSource()) {
                hubs.add(source);
            }
            if (entry.declared.spreads() != null) {
                spreadsBySource.put(source, entry.declared.spreads());
            }
            if (entry.declared.legsByKey()) {
                withLegsByKey.add(source);
            }
        }
        if (sessions.stream().noneMatch(entry -> entry.declared.accounts().isEmpty())) {
            List<String> patterns = sessions.stream()
                    .flatMap(entry -> entry.declared.accounts().stream())
                    .toList();
            accountsBySource.put(source, new SourceAccounts(patterns, accountNames));
        }
    }

    /** The source that a session is declared with, if this one is its extension. Otherwise the same source. */
    String sessionSourceOf(String source) {
        if (hubs.isEmpty() || sources.contains(source)) {
            return source;
        }
        for (String hub : hubs.descendingSet()) {
            if (SessionDeclarations.isExtension(source, hub)) {
                return hub;
            }
        }
        return source;
    }

    /** A source, and those of its extensions that the shard has seen. */
    Stream<String> withExtensions(String source) {
        if (!hubs.contains(source)) {
            return Stream.of(source);
        }
        Names all = gaps.state().names.sources();
        return IntStream.range(0, all.size())
                .mapToObj(all::name)
                .filter(each -> sessionSourceOf(each).equals(source));
    }

    /** Whether both sources extend one session's. They then name different firms, so neither has a copy of the other's trade. */
    public boolean areFirmsOfOneHub(String one, String other) {
        String hub = sessionSourceOf(one);
        return !hub.equals(one) && !hub.equals(other) && hub.equals(sessionSourceOf(other));
    }

    /** False only if the source's sessions list their accounts, and leave this one out. */
    boolean mayTrade(String source, int account) {
        SourceAccounts listed = accountsBySource.get(source);
        return listed == null || listed.contains(account);
    }

    /** Null unless one of the source's sessions sends summaries, and always before version 7. */
    public @Nullable String spreadsOf(String source) {
        return spreadsBySource.isEmpty() ? null : spreadsBySource.get(sessionSourceOf(source));
    }

    /** Whether only a fill with a summary's key can be its leg. Always false before version 8. */
    public boolean tiesLegsByKey(String source) {
        return !withLegsByKey.isEmpty() && withLegsByKey.contains(sessionSourceOf(source));
    }

    boolean isEmpty() {
        return entries.isEmpty() && awaitedLegs.isEmpty();
    }

    /** A session that is not declared has no other copy, so nothing needs to be kept for it. */
    Coverage coverageOf(String session) {
        Entry entry = entries.get(session);
        return entry == null ? new Coverage() : entry.coverage;
    }

    /** Follows the judgement of every session's connections. {@code sessions} gives null for one that has never had any. */
    void judge(long nowNs, Function<String, @Nullable Session> sessions) {
        entries.forEach((name, entry) -> {
            Session session = sessions.apply(name);
            if (session != null && needsProof()) {
                entry.coverage.extend(session, nowNs, entry.attendance.firstLogonEndsBreak());
            } else if (session != null) {
                entry.coverage.update(session, nowNs);
            }
        });
        entries.forEach((name, entry) -> judge(entry, sessions.apply(name), nowNs));
    }

    private void judge(Entry entry, @Nullable Session session, long nowNs) {
        List<ProvedSpan> spans = new ArrayList<>();
        for (List<Entry> copy : otherCopies.getOrDefault(entry.declared.session(), List.of())) {
            ProvedSpan span = copy.stream()
                    .map(each -> each.coverage.span())
                    .reduce(ProvedSpan::overlap)
                    .orElseThrow();
            if (needsProof() && !mayStandIn(copy, span, entry, nowNs)) {
                continue;
            }
            spans.add(span);
            if (session != null) {
                standIn(copy, span, session, entry, nowNs);
            }
        }
        if (needsProof()) {
            if (session != null) {
                entry.coverage.judgeSkip(session, nowNs);
            }
            entry.attendance.judge(nowNs, session, entry.coverage, spans);
        } else {
            entry.attendance.judgeBeforeVersion7(
                    nowNs,
                    session != null && session.mayHaveSentAt(nowNs),
                    spans.stream()
                            .mapToLong(ProvedSpan::untilNs)
                            .reduce(entry.coverage.span().untilNs(), Math::max));
        }
    }

    private void standIn(List<Entry> copy, ProvedSpan span, Session session, Entry entry, long nowNs) {
        Coverage coverage = entry.coverage;
        long savedNs = Math.min(session.savedUntilNs(nowNs), needsProof() ? coverage.savedUntilNs() : Long.MAX_VALUE);
        coverage.cover(span.sinceNs(), span.untilNs(), savedNs);
        // Until its hours end, the counterparty may go on using a connection that it does not know to be dead.
        if (copy.stream().allMatch(each -> each.coverage.isLoggedOut())
                && (!needsProof() || entry.attendance.isClosedSince(coverage.coveredUntilNs(), nowNs))) {
            session.closeCovered(nowNs, coverage);
        }
    }

    private boolean mayStandIn(List<Entry> copy, ProvedSpan span, Entry entry, long nowNs) {
        List<CopyCounts> counts = copy.stream().map(Entry::counts).toList();
        return entry.counts.compare(
                nowNs,
                entry.coverage.span(),
                copy.getFirst().declared.copy(),
                counts,
                span,
                has(RuleChange.COPIES_STAND_IN_ONCE_PROVED));
    }

    /** Follows each report that is saved. */
    void count(SessionProgress report) {
        Entry entry = entries.get(report.session());
        if (entry != null && needsProof()) {
            entry.counts.take(report, has(RuleChange.COPIES_STAND_IN_ONCE_PROVED));
        }
        SessionBookmark.Broker broker = report.bookmark().broker();
        if (entry != null
                && broker != null
                && has(RuleChange.SECOND_BROKERS_FLAGGED)
                && entry.broker.hasChangedTo(broker)) {
            gaps.openOrGrow(
                    report.source(),
                    Gaps.named("brokers-", report.session()),
                    Phrase.of(Wording.SEVERAL_BROKERS, report.source()));
        }
    }

    /** When version 8 takes effect. */
    public void beginComparisonsAnew() {
        entries.values().forEach(entry -> entry.counts.beginAnew());
    }

    private boolean has(RuleChange rule) {
        return gaps.state().versions.has(rule);
    }

    private boolean needsProof() {
        return has(RuleChange.SESSIONS_PROVE_THEIR_HOURS);
    }

    /** An operator has dismissed the gap of a session that is now logged on nowhere, so its absence is no news. */
    void excuse(String session, long nowNs) {
        Entry entry = entries.get(session);
        if (entry != null && needsProof()) {
            entry.coverage.acceptBreak();
        }
        if (entry != null && !entry.attendance.isGapOpen()) {
            entry.attendance.excuse(nowNs);
        }
    }

    void dismissed(String gap, long nowNs) {
        entries.values().stream()
                .map(Entry::attendance)
                .filter(attendance -> attendance.gapName().equals(gap))
                .forEach(attendance -> attendance.dismiss(nowNs));
    }

    long dueAfter(long nowNs) {
        long dueNs = awaitedLegs.dueNs();
        for (Entry entry : entries.values()) {
            long lapseNs = entry.coverage.coveredUntilNs() + LEASE_NS;
            dueNs = Math.min(
                    dueNs, Math.min(entry.attendance.dueAfter(nowNs), lapseNs > nowNs ? lapseNs : Long.MAX_VALUE));
        }
        return dueNs;
    }

    @Override
    public Items freeze() {
        List<byte[]> items = new ArrayList<>();
        if (!isEmpty()) {
            ByteWriter out = new ByteWriter();
            out.bytes(Smile.encode(latest));
            for (Entry entry : entries.values()) {
                entry.attendance.writeTo(out);
                entry.coverage.writeTo(out);
            }
            for (Entry entry : needsProof() ? entries.values() : List.<Entry>of()) {
                entry.attendance.writeProofTo(out);
                entry.coverage.writeProofTo(out);
                entry.counts.writeTo(out);
            }
            awaitedLegs.writeTo(out);
            items.add(out.toArray());
        }
        return Items.of(items, (item, out) -> out.bytes(item));
    }

    @Override
    public void restore(ByteReader item) {
        ByteReader in = new ByteReader(item.bytes());
        take(Smile.decode(in.bytes(), SessionDeclarations.class));
        for (Entry entry : entries.values()) {
            entry.attendance.restore(in);
            entry.coverage.restore(in);
        }
        for (Entry entry : in.remaining() > 0 ? entries.values() : List.<Entry>of()) {
            entry.attendance.restoreProof(in);
            entry.coverage.restoreProof(in);
            entry.counts.restore(in);
        }
        awaitedLegs.restore(in);
        onRestored.run();
    }
}
