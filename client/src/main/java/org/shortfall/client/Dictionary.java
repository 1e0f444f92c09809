package org.shortfall.client;

import java.util.Arrays;
import java.util.List;
import org.shortfall.model.Input;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.OrderFill;
import org.shortfall.model.Trade;
import org.shortfall.model.Validator;
import org.shortfall.protocol.NameSpace;
import org.shortfall.protocol.Texts;
import org.shortfall.protocol.wire.Wire;

/**
 * Numbers the names that a client sends. All its connections share the numbers, and each is told a name when it first
 * needs it. So a batch can move to another site as it is, and one encoding of some ticks serves every shard.
 */
final class Dictionary {
    /** The connections have no room for the name, which must travel as a literal. */
    static final int FULL = -1;

    private final NameNumbers[] tables = new NameNumbers[NameSpace.ALL.size()];

    private final NumbersByBytes[] byBytes = new NumbersByBytes[tables.length];

    /** For each space, how many of its numbers are also references. */
    private final int[] refCounts = new int[tables.length];

    private final int[] accountHashes = new int[Window.MAX_RUN];
    private final int[] instrumentHashes = new int[Window.MAX_RUN];
    private final int maxNames;
    private long chars;

    /** The shards' generation in which the instruments were numbered. */
    private int generation;

    Dictionary(int maxNames) {
        this.maxNames = maxNames;
        Arrays.setAll(tables, _ -> new NameNumbers());
        Arrays.setAll(byBytes, _ -> new NumbersByBytes());
    }

    /** Whoever keeps instruments' references between calls must drop them when this changes. */
    int generation() {
        return generation;
    }

    /**
     * Numbers instruments afresh if the shards have forgotten some, or expired ones would stay here and at the nodes
     * for good. No call may be waiting or in flight, since its references would come to mean other instruments.
     */
    void follow(int shardsGeneration) {
        if (shardsGeneration > generation) {
            generation = shardsGeneration;
            int space = NameSpace.INSTRUMENT.index();
            while (refCounts[space] > 0) {
                chars -= tables[space].name(--refCounts[space]).length();
            }
            tables[space] = new NameNumbers();
            byBytes[space] = new NumbersByBytes();
        }
    }

    /** A name is checked when it is first sent, so that a fill in known names costs nothing. */
    int ref(NameSpace space, String name) {
        int number = find(space, name);
        if (number == NameNumbers.UNKNOWN) {
            Validator.name(space.label(), name);
            number = hasRoom(space, name) ? add(space, name) : number;
        }
        return refOf(space, number);
    }

    /** The same for an instrument in a column, whose names have been checked. */
    int instrumentRef(Texts names, int row) {
        NumbersByBytes known = byBytes[NameSpace.INSTRUMENT.index()];
        int ref = known.find(names, row);
        if (ref == NameNumbers.UNKNOWN) {
            ref = ref(NameSpace.INSTRUMENT, names.get(row));
            if (ref != FULL) {
                known.put(names, row, ref);
            }
        }
        return ref;
    }

    int accountNumber(Texts names, int row) {
        NumbersByBytes known = byBytes[NameSpace.ACCOUNT.index()];
        int number = known.find(names, row);
        if (number == NameNumbers.UNKNOWN) {
            number = accountNumber(names.get(row));
            known.put(names, row, number);
        }
        return number;
    }

    /** Numbers an account even if there is no room for it as a reference. */
    int accountNumber(String account) {
        int number = find(NameSpace.ACCOUNT, account);
        return number == NameNumbers.UNKNOWN
                ? add(NameSpace.ACCOUNT, Validator.name(NameSpace.ACCOUNT.label(), account))
                : number;
    }

    /** For an account that a shard has answered for. An earlier release may have saved a name that is now refused. */
    int numberOfExisting(String account) {
        int number = find(NameSpace.ACCOUNT, account);
        return number == NameNumbers.UNKNOWN ? add(NameSpace.ACCOUNT, account) : number;
    }

    /** The name's number, or {@link NameNumbers#UNKNOWN}. It refuses a name that can't be sent. */
    int find(NameSpace space, String name) {
        int number = tables[space.index()].find(name);
        if (number == NameNumbers.UNKNOWN) {
            Validator.unicode(space.label(), name);
        }
        return number;
    }

    int refOf(NameSpace space, int number) {
        return number >= 0 && number < refCounts[space.index()] ? number : FULL;
    }

    String name(NameSpace space, int ref) {
        return tables[space.index()].name(ref);
    }

    /** Only makes the look-ups for these inputs faster. */
    void expectInputs(List<? extends Input> inputs) {
        int count = 0;
        for (int i = 0; i < inputs.size() && count < accountHashes.length; i++) {
            Input input = inputs.get(i);
            if ((input instanceof OrderFill ordered ? ordered.execution() : input) instanceof Trade fill) {
                accountHashes[count] = fill.account().hashCode();
                instrumentHashes[count++] = fill.instrument().hashCode();
            } else if (input instanceof OpeningPosition position) {
                accountHashes[count] = position.account().hashCode();
                instrumentHashes[count++] = position.instrument().hashCode();
            }
        }
        tables[NameSpace.ACCOUNT.index()].fetch(accountHashes, count);
        tables[NameSpace.INSTRUMENT.index()].fetch(instrumentHashes, count);
    }

    /** The same, for at most {@link Window#MAX_RUN} names of a column. */
    void expect(NameSpace space, Texts names, int from, int to) {
        byBytes[space.index()].fetch(names, from, to);
    }

    /** Only makes the look-ups for these accounts faster. */
    void expectAccounts(List<String> accounts) {
        int count = Math.min(accounts.size(), accountHashes.length);
        for (int i = 0; i < count; i++) {
            accountHashes[i] = accounts.get(i).hashCode();
        }
        tables[NameSpace.ACCOUNT.index()].fetch(accountHashes, count);
    }

    private boolean hasRoom(NameSpace space, String name) {
        int size = tables[space.index()].size();
        return size == refCounts[space.index()] && size < maxNames && chars + name.length() <= Wire.MAX_NAME_CHARS;
    }

    private int add(NameSpace space, String name) {
        if (hasRoom(space, name)) {
            chars += name.length();
            refCounts[space.index()]++;
        }
        return tables[space.index()].add(name);
    }
}
