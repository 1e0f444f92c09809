package org.shortfall.cli.csv;

import java.math.BigDecimal;
import java.util.Collection;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import org.shortfall.model.Account;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.rows.RowKind;

/** All that can be found wrong with a file before any of it is sent. */
public final class FileCheck {
    /** Keys are compared in one pass for each so many bytes of file, so that their hashes fit the heap. */
    private static final long BYTES_PER_KEY_PASS = Runtime.getRuntime().maxMemory() / 4;

    private static final Pattern TOTAL = Pattern.compile("(?i)(grand )?(totals?|sum):?");

    private BigDecimal cashSoFar = BigDecimal.ZERO;
    private final BadRows badRows = new BadRows();
    private long rows;
    private long waitingRows;

    private FileCheck() {}

    /**
     * Reads the whole file.
     *
     * @param defined the cluster's instruments
     * @param progress hears how many rows have been checked
     */
    public static FileCheck of(InputFile file, Collection<Instrument> defined, LongConsumer progress) {
        int keyPasses = (int) (1 + file.path().toFile().length() / BYTES_PER_KEY_PASS);
        return of(file, defined, progress, keyPasses);
    }

    static FileCheck of(InputFile file, Collection<Instrument> defined, LongConsumer progress, int keyPasses) {
        FileCheck check = new FileCheck();
        check.run(file, defined, progress, keyPasses);
        if (file.needsAnotherReading()) {
            check = new FileCheck();
            check.run(file, defined, progress, keyPasses);
        }
        return check;
    }

    public BadRows badRows() {
        return badRows;
    }

    public long rows() {
        return rows;
    }

    /** How many rows name an instrument or a currency that is not defined yet. */
    public long waitingRows() {
        return waitingRows;
    }

    private void run(InputFile file, Collection<Instrument> defined, LongConsumer progress, int keyPasses) {
        References references = new References(defined);
        if (file.kind() == RowKind.INSTRUMENTS) {
            file.forEach((input, _) -> references.define((Instrument) input), new BadRows());
        }
        RepeatedKeys firstShare = new RepeatedKeys(0, keyPasses);
        file.forEach(
                (input, _) -> {
                    progress.accept(++rows);
                    firstShare.add(input);
                    references.check(input);
                    waitingRows += references.waits(input) ? 1 : 0;
                    if (input instanceof Account account) {
                        requireAnAccount(account);
                    }
                },
                badRows);
        firstShare.report(file, badRows);
        for (int share = 1; share < keyPasses; share++) {
            RepeatedKeys keys = new RepeatedKeys(share, keyPasses);
            file.forEach((input, _) -> keys.add(input), new BadRows());
            keys.report(file, badRows);
        }
    }

    /** In any other kind of file, a row of totals or a fence lacks some required cell. */
    private void requireAnAccount(Account account) {
        if (account.account().startsWith("```")) {
            throw new InvalidInputException("'" + account.account() + "' is a Markdown fence: remove it");
        }
        if (rows > 1
                && account.cash().compareTo(cashSoFar) == 0
                && TOTAL.matcher(account.account()).matches()) {
            throw new InvalidInputException("'" + account.account() + "' is the sum of the rows above: remove it");
        }
        cashSoFar = cashSoFar.add(account.cash());
    }
}
