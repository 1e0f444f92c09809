package org.shortfall.ledger.backoffice.flags;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.names.Names;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.Fork;
import org.shortfall.protocol.WaitingAccounts;

/**
 * Flags an account while inputs wait for an undefined one whose name differs only by its case or its leading zeros, as a spreadsheet
 * or a venue may have changed those. Such a name mostly belongs to another shard, so each leader asks the others for theirs.
 */
public final class LookAlikes implements Section {
    private record Name(String plain, String text) implements Comparable<Name> {
        private static final Comparator<Name> ORDER =
                Comparator.comparing(Name::plain).thenComparing(Name::text);

        static Name of(String text) {
            return new Name(LookAlikes.plain(text), text);
        }

        @Override
        public int compareTo(Name other) {
            return ORDER.compare(this, other);
        }
    }

    private final Sections state;
    private final int shard;

    /** By the shard where they wait. Of another's, only those that are like an account here. */
    private final NavigableMap<Integer, NavigableSet<Name>> waiting = new TreeMap<>();

    /** The accounts whose names are not plain, by their plain names. It is made when it is first needed. */
    private @Nullable Map<String, List<Integer>> byPlainName;

    public LookAlikes(Sections state, int shard) {
        this.state = state;
        this.shard = shard;
        state.versions.onActivation(
                RuleChange.LOOK_ALIKES_FLAGGED,
                () -> IntStream.range(0, state.names.accounts().size()).forEach(this::suspenseChanged));
    }

    /** Without its case and its leading zeros. */
    public static String plain(String name) {
        int start = 0;
        while (start < name.length() - 1 && name.charAt(start) == '0') {
            start++;
        }
        return name.substring(start).toUpperCase(Locale.ROOT);
    }

    /** Follows each change to what an account has in suspense. */
    void suspenseChanged(int account) {
        if (!state.accounts.isDefined(account) && state.versions.has(RuleChange.LOOK_ALIKES_FLAGGED)) {
            if (state.suspense.holdsFor(account) && state.ownership.owns(account)) {
                add(shard, nameOf(account));
            } else {
                remove(shard, nameOf(account));
            }
        }
    }

    /** Follows an account's first definition. */
    public void defined(int account) {
        if (byPlainName == null && waiting.isEmpty()) {
            return;
        }
        Name name = nameOf(account);
        if (byPlainName != null) {
            index(account, byPlainName);
        }
        remove(shard, name);
        for (NavigableSet<Name> names : waiting.values()) {
            for (Name other = names.ceiling(new Name(name.plain, ""));
                    other != null && other.plain.equals(name.plain);
                    other = names.higher(other)) {
                flag(account, other);
            }
        }
    }

    /** This shard's list, for the others. */
    public WaitingAccounts own() {
        return new WaitingAccounts(
                shard,
                of(shard).stream()
                        .limit(WaitingAccounts.MOST_NAMES)
                        .map(Name::text)
                        .toList());
    }

    /** What to journal of another shard's list, which on an ordinary day is nothing. */
    public Optional<WaitingAccounts> newsIn(WaitingAccounts list) {
        List<Name> alike = list.names().stream()
                .map(Name::of)
                .filter(name -> accountsLike(name).findAny().isPresent())
                .toList();
        return alike.equals(List.copyOf(of(list.shard())))
                ? Optional.empty()
                : Optional.of(new WaitingAccounts(
                        list.shard(), alike.stream().map(Name::text).toList()));
    }

    public void take(WaitingAccounts list) {
        if (list.shard() != shard && state.versions.has(RuleChange.LOOK_ALIKES_FLAGGED)) {
            // Answers change, so they need a new tag.
            state.progress.nextInput();
            NavigableSet<Name> names =
                    new TreeSet<>(list.names().stream().map(Name::of).toList());
            List.copyOf(of(list.shard())).stream()
                    .filter(name -> !names.contains(name))
                    .forEach(name -> remove(list.shard(), name));
            names.forEach(name -> add(list.shard(), name));
        }
    }

    /** Call before the accounts that move are dropped. Their inputs go on waiting, in their new shards. */
    public void onFork(Fork fork) {
        NavigableSet<Name> parents = waiting.remove(fork.parent());
        if (parents != null) {
            parents.forEach(name -> file(fork.shardOf(name.text), name));
        }
        byPlainName = null;
    }

    private void add(int where, Name name) {
        if (file(where, name)) {
            accountsLike(name).forEach(account -> flag(account, name));
        }
    }

    private boolean file(int where, Name name) {
        return waiting.computeIfAbsent(where, _ -> new TreeSet<>()).add(name);
    }

    private void remove(int where, Name name) {
        if (of(where).contains(name)) {
            waiting.computeIfPresent(where, (_, names) -> names.remove(name) && names.isEmpty() ? null : names);
            if (waiting.values().stream().noneMatch(names -> names.contains(name))) {
                accountsLike(name)
                        .forEach(
                                account -> state.doubts.end(account, Reason.Cause.LOOK_ALIKE, Phrase.value(name.text)));
            }
        }
    }

    private void flag(int account, Name name) {
        state.doubts.raise(account, StoredReason.of(Reason.Cause.LOOK_ALIKE).withInput(Phrase.value(name.text)));
    }

    private IntStream accountsLike(Name name) {
        Names accounts = state.names.accounts();
        if (byPlainName == null) {
            Map<String, List<Integer>> all = new HashMap<>();
            IntStream.range(0, accounts.size())
                    .filter(state.accounts::isDefined)
                    .forEach(account -> index(account, all));
            byPlainName = all;
        }
        return Stream.concat(
                        Stream.of(accounts.id(name.plain)), byPlainName.getOrDefault(name.plain, List.of()).stream())
                .mapToInt(Integer::intValue)
                .filter(account ->
                        account != Names.UNKNOWN && state.accounts.isDefined(account) && state.ownership.owns(account))
                .sorted();
    }

    private void index(int account, Map<String, List<Integer>> into) {
        Name name = nameOf(account);
        if (!name.plain.equals(name.text)) {
            into.computeIfAbsent(name.plain, _ -> new ArrayList<>(1)).add(account);
        }
    }

    private Name nameOf(int account) {
        return Name.of(state.names.accounts().name(account));
    }

    private NavigableSet<Name> of(int where) {
        return waiting.getOrDefault(where, Collections.emptyNavigableSet());
    }

    @Override
    public Items freeze() {
        List<Map.Entry<Integer, Name>> frozen = new ArrayList<>();
        waiting.forEach((where, names) -> names.forEach(name -> frozen.add(Map.entry(where, name))));
        return Items.of(frozen, (item, out) -> out.varint(item.getKey()).string(item.getValue().text));
    }

    @Override
    public void restore(ByteReader item) {
        var _ = file((int) item.varint(), Name.of(item.string()));
    }
}
