package org.shortfall.client;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Quantity;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.protocol.service.AccountStatement;

/**
 * What the books and records say that some accounts hold, for a {@link Reconciler}. It gives all positions of each
 * account that it names, and all cash of each for which it has a balance. Fill it from one thread.
 */
public final class Statement {
    private final boolean byBook;
    private final Map<String, Rows> accounts = new HashMap<>();
    private final Map<String, Integer> nameNumbers = new HashMap<>();
    private final List<String> names = new ArrayList<>();
    private boolean positionsOnly;

    /** A firm's statement has millions of positions, so they are kept packed. */
    private record Rows(ByteWriter positions, SortedMap<String, BigDecimal> cash) {}

    private Statement(boolean byBook) {
        this.byBook = byBook;
    }

    /** Each book of an account is compared by itself. */
    public static Statement withBooks() {
        return new Statement(true);
    }

    /** An account's books are added up before they are compared. */
    public static Statement withoutBooks() {
        return new Statement(false);
    }

    /** A future needs its price to be adjusted, or for its account's cash to be compared. */
    public Statement add(OpeningPosition position) {
        if (!byBook && !position.book().isEmpty()) {
            throw new InvalidInputException("a statement without books names the book " + position.book());
        }
        Long price = position.price();
        ByteWriter out = rowsOf(position.account())
                .positions
                .varint(numberOf(position.book()))
                .varint(numberOf(position.instrument()))
                .signed(position.exactQuantity().millionths())
                .bool(price != null);
        if (price != null) {
            out.signed(price);
        }
        return this;
    }

    /** The balance has the futures' gains up to the prices that this statement gives them. */
    public Statement addCash(String account, String currency, BigDecimal amount) {
        BigDecimal checked = Limits.amount("amount", amount);
        if (rowsOf(account).cash.putIfAbsent(Limits.name("currency", currency), checked) != null) {
            throw new InvalidInputException("account " + account + " has two balances in " + currency);
        }
        return this;
    }

    /** Takes in another statement's balances. */
    public Statement addCashOf(Statement other) {
        other.accounts.forEach(
                (account, rows) -> rows.cash.forEach((currency, amount) -> addCash(account, currency, amount)));
        return this;
    }

    /**
     * Lets an account with no balance here be adjusted. Its positions then change at no cost, which is right only if they
     * were transferred, or if their cash is booked apart.
     */
    public Statement positionsOnly() {
        positionsOnly = true;
        return this;
    }

    /** Refuses a statement whose adjustments would give away positions without its sender's word. */
    void requireCash() {
        accounts.keySet().stream()
                .filter(account -> !positionsOnly && !hasCashOf(account))
                .min(Comparator.naturalOrder())
                .ifPresent(account -> {
                    throw new InvalidInputException("the statement has no cash for account " + account
                            + ": give its balance, even if that is 0, or say that the statement is of positions only");
                });
    }

    boolean isByBook() {
        return byBook;
    }

    Set<String> accounts() {
        return accounts.keySet();
    }

    boolean hasCashOf(String account) {
        return !rowsOf(account).cash.isEmpty();
    }

    AccountStatement of(String account) {
        Rows rows = rowsOf(account);
        List<AccountStatement.Line> positions = new ArrayList<>();
        for (ByteReader in = new ByteReader(rows.positions.array(), 0, rows.positions.size()); in.remaining() > 0; ) {
            positions.add(new AccountStatement.Line(
                    names.get((int) in.varint()),
                    names.get((int) in.varint()),
                    BigDecimal.valueOf(in.signed(), Quantity.PLACES),
                    in.bool() ? in.signed() : null));
        }
        return new AccountStatement(account, positions, rows.cash);
    }

    private Rows rowsOf(String account) {
        Rows rows = accounts.get(account);
        if (rows == null) {
            rows = new Rows(new ByteWriter(), new TreeMap<>());
            accounts.put(Limits.name("account", account), rows);
        }
        return rows;
    }

    private int numberOf(String name) {
        return nameNumbers.computeIfAbsent(name, _ -> {
            names.add(name);
            return names.size() - 1;
        });
    }
}
