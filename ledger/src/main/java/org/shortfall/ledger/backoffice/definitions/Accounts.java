package org.shortfall.ledger.backoffice.definitions;

import java.math.BigDecimal;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.core.ClearedIds;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.effects.AccountEffect;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Account;
import org.shortfall.model.Decimals;
import org.shortfall.model.Method;
import org.shortfall.protocol.ByteReader;

/** Which accounts are defined, with their methods, house multipliers and schedules. */
public final class Accounts implements Section {
    // The stored flags of an account.
    private static final int ON_PORTFOLIO = 1;
    private static final int HAS_MULTIPLIER = 2;
    private static final int HAS_SCHEDULE = 4;

    public final ClearedIds cleared = new ClearedIds();

    public final TermTimes times = new TermTimes();

    private final Effects effects;
    private final BitSet defined = new BitSet();
    private final BitSet onPortfolio = new BitSet();

    /** Only those that are not 1. */
    private final Map<Integer, Long> houseMultipliers = new HashMap<>();

    private final Map<Integer, String> schedules = new HashMap<>();

    public Accounts(Effects effects) {
        this.effects = effects;
    }

    public boolean isDefined(int account) {
        return defined.get(account);
    }

    /** {@link Method#RULES} for an account that is not defined. */
    Method methodOf(int account) {
        return method(onPortfolio.get(account));
    }

    /** Without its cash. */
    Account terms(int account, String name) {
        return new Account(
                name, methodOf(account), BigDecimal.ZERO, houseMultipliers.getOrDefault(account, Decimals.ONE));
    }

    public void forEachDefined(IntConsumer action) {
        defined.stream().forEach(action);
    }

    public int count() {
        return defined.cardinality();
    }

    Verdict define(int account, Account terms) {
        boolean isNew = !isDefined(account);
        long oldMultiplier = houseMultipliers.getOrDefault(account, Decimals.ONE);
        long multiplier = Objects.requireNonNullElse(terms.houseMultiplier(), oldMultiplier);
        if (!isNew && terms.method() == methodOf(account) && multiplier == oldMultiplier) {
            return Verdict.DUPLICATE;
        }
        setMethod(account, terms.method());
        effects.account(account, terms.method());
        if (multiplier != oldMultiplier) {
            houseMultipliers.compute(account, (_, _) -> multiplier == Decimals.ONE ? null : multiplier);
            effects.toAccount(account, new AccountEffect.HouseMultiplier(multiplier));
        }
        if (isNew) {
            effects.cash(account, Terms.USD, terms.cash());
        }
        return Verdict.SAVED;
    }

    @Nullable
    String scheduleOf(int account) {
        return schedules.get(account);
    }

    /** For a defined account. Returns whether its schedule has changed. */
    boolean setSchedule(int account, @Nullable String name) {
        if (Objects.equals(name, scheduleOf(account))) {
            return false;
        }
        schedules.compute(account, (_, _) -> name);
        effects.toAccount(account, new AccountEffect.OnSchedule(name));
        return true;
    }

    public void remove(int account) {
        schedules.remove(account);
        cleared.revoke(account);
        defined.clear(account);
        onPortfolio.clear(account);
        houseMultipliers.remove(account);
        times.forget(account);
    }

    private void setMethod(int account, Method method) {
        defined.set(account);
        onPortfolio.set(account, method == Method.PORTFOLIO);
    }

    private static Method method(boolean onPortfolio) {
        return onPortfolio ? Method.PORTFOLIO : Method.RULES;
    }

    @Override
    public Items freeze() {
        BitSet frozen = BitSet.valueOf(defined.toLongArray());
        BitSet portfolio = BitSet.valueOf(onPortfolio.toLongArray());
        Map<Integer, Long> multipliers = new HashMap<>(houseMultipliers);
        Map<Integer, String> frozenSchedules = new HashMap<>(schedules);
        return new Items(frozen.length(), (out, account) -> {
            if (frozen.get(account)) {
                Long multiplier = multipliers.get(account);
                String schedule = frozenSchedules.get(account);
                out.varint(account)
                        .u8((portfolio.get(account) ? ON_PORTFOLIO : 0)
                                | (multiplier == null ? 0 : HAS_MULTIPLIER)
                                | (schedule == null ? 0 : HAS_SCHEDULE));
                if (multiplier != null) {
                    out.varint(multiplier);
                }
                if (schedule != null) {
                    out.string(schedule);
                }
            }
        });
    }

    @Override
    public void restore(ByteReader item) {
        int account = (int) item.varint();
        int flags = item.u8();
        setMethod(account, method((flags & ON_PORTFOLIO) != 0));
        if ((flags & HAS_MULTIPLIER) != 0) {
            houseMultipliers.put(account, item.varint());
        }
        if ((flags & HAS_SCHEDULE) != 0) {
            schedules.put(account, item.string());
        }
    }
}
