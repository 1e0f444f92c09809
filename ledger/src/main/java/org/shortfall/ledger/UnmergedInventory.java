package org.shortfall.ledger;

import static java.util.stream.Collectors.toMap;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Decimals;
import org.shortfall.model.Reason;
import org.shortfall.protocol.service.Inventory;
import org.shortfall.protocol.service.Inventory.Article;
import org.shortfall.protocol.service.Inventory.Packed;
import org.shortfall.protocol.service.Inventory.Use;

/**
 * Takes the error of undoing mergers out of an inventory. A merger changes nothing about an earlier cut-off, so the difference
 * between the two sides of its crossing is that error. If an account's past has not changed between the crossings or since, the
 * result is what the shard would have said before the first merger, and is exact. Otherwise the account stays marked, because a late
 * input may have been booked through the merger.
 */
final class UnmergedInventory {
    private record ByAccount(Map<String, Packed> before, Map<String, Packed> after) {}

    private final Inventory undone;
    private final List<MergerCrossing> crossings;
    private final List<ByAccount> byAccount;

    /** @param crossings earliest first */
    UnmergedInventory(Inventory undone, List<MergerCrossing> crossings) {
        this.undone = undone;
        this.crossings = crossings;
        byAccount = crossings.stream()
                .map(each -> new ByAccount(accountsOf(each.before()), accountsOf(each.after())))
                .toList();
    }

    private static Map<String, Packed> accountsOf(Inventory inventory) {
        return inventory.accounts().stream().collect(toMap(Packed::account, packed -> packed));
    }

    static boolean isMarked(Packed account) {
        return account.reasons().stream().anyMatch(UnmergedInventory::isMark);
    }

    private static boolean isMark(Reason reason) {
        return reason.cause() == Reason.Cause.INEXACT_PAST;
    }

    /** @param isAbsorbed whether an instrument has been merged into another by now */
    Inventory mended(Predicate<String> isInexactAnyway, IntPredicate isAbsorbed) {
        if (crossings.isEmpty()) {
            return undone;
        }
        List<Article> articles = new ArrayList<>(undone.instruments());
        Map<String, String> aliases = new TreeMap<>(undone.aliases());
        for (MergerCrossing crossing : crossings.reversed()) {
            restoreNames(crossing.before(), isAbsorbed, articles, aliases);
        }
        List<Packed> accounts = undone.accounts().stream()
                .map(account -> isMarked(account) ? mended(account, isInexactAnyway.test(account.account())) : account)
                .toList();
        return new Inventory(undone.tag(), articles, undone.books(), aliases, accounts);
    }

    /** A merger gives the target's names to its buyer. A break in the target still can't be booked. */
    private static void restoreNames(
            Inventory before, IntPredicate isAbsorbed, List<Article> articles, Map<String, String> aliases) {
        for (int id = 0; id < before.instruments().size(); id++) {
            Article then = before.instruments().get(id);
            if (then.use() == Use.MERGED
                    || then.use() == Use.UNDEFINED
                    || then.name().isEmpty()
                    || !isAbsorbed.test(id)) {
                continue;
            }
            String present = articles.set(id, new Article(then.name(), Use.MERGED, null, null))
                    .name();
            aliases.replaceAll((_, name) -> name.equals(present) ? then.name() : name);
            aliases.remove(then.name());
            before.aliases().forEach((alias, name) -> {
                if (name.equals(then.name())) {
                    aliases.put(alias, name);
                }
            });
        }
    }

    private Packed mended(Packed account, boolean isInexactAnyway) {
        Balances corrected = Balances.of(account);
        Balances later = Balances.of(account);
        boolean isExact = !isInexactAnyway;
        for (ByAccount crossing : byAccount.reversed()) {
            Balances after = Balances.of(crossing.after.get(account.account()));
            isExact &= after.hasFiguresOf(later);
            later = Balances.of(crossing.before.get(account.account()));
            corrected.add(later, BigDecimal.ONE);
            corrected.add(after, BigDecimal.ONE.negate());
        }
        List<Reason> doubts = account.doubts() == null
                ? List.of()
                : account.doubts().stream().filter(doubt -> !isMark(doubt)).toList();
        return new Packed(
                account.account(),
                account.cutOffNs(),
                account.halfLoaded(),
                !isExact,
                account.amendments(),
                account.dividends(),
                corrected.packed(),
                doubts.isEmpty() ? null : doubts);
    }

    private static final class Balances implements Inventory.Lines {
        private record Lot(int book, int instrument) {}

        private final Map<Integer, BigDecimal> cash = new LinkedHashMap<>();
        private final Map<Lot, BigDecimal> lots = new LinkedHashMap<>();
        private final Map<Lot, Long> carriedAt = new HashMap<>();

        /** An account that was not defined yet had nothing. */
        static Balances of(@Nullable Packed account) {
            Balances balances = new Balances();
            if (account != null) {
                account.unpackInto(balances);
            }
            return balances;
        }

        @Override
        public void cash(int currency, BigDecimal amount) {
            add(cash, currency, amount);
        }

        @Override
        public void position(int book, int instrument, BigDecimal quantity, @Nullable Long price) {
            add(lots, new Lot(book, instrument), quantity);
            if (price != null) {
                carriedAt.put(new Lot(book, instrument), price);
            }
        }

        void add(Balances other, BigDecimal times) {
            other.cash.forEach((currency, amount) -> add(cash, currency, amount.multiply(times)));
            other.lots.forEach((lot, quantity) -> add(lots, lot, quantity.multiply(times)));
        }

        /** It keeps no zero and no trailing zeros, so that equal figures make equal maps. */
        private static <K> void add(Map<K, BigDecimal> totals, K key, BigDecimal change) {
            totals.compute(key, (_, old) -> {
                BigDecimal total = old == null ? change : old.add(change);
                return total.signum() == 0 ? null : Decimals.shortest(total);
            });
        }

        boolean hasFiguresOf(Balances other) {
            return cash.equals(other.cash) && lots.equals(other.lots);
        }

        byte[] packed() {
            Inventory.Packer packer = new Inventory.Packer();
            cash.forEach(packer::cash);
            lots.forEach((lot, quantity) -> packer.position(lot.book, lot.instrument, quantity, carriedAt.get(lot)));
            return packer.take();
        }
    }
}
