package org.shortfall.client.span;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.stream.Gatherers;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipInputStream;
import javax.xml.stream.XMLStreamException;
import org.shortfall.client.span.Parameters.Link;
import org.shortfall.client.span.Parameters.Product;
import org.shortfall.model.Decimals;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Kind;
import org.shortfall.model.span.SpanFile;
import org.shortfall.model.span.SpanHeader;
import org.shortfall.model.span.SpanReading;
import org.shortfall.model.span.SpanReading.Basis;
import org.shortfall.model.span.SpanSeries;

/** Reads SPAN's XML format 4.00, zipped or not. It builds one contract at a time, and keeps only its risk array. */
public final class SpanReader {
    public static final long MOST_BYTES = 8L << 30;
    public static final int MOST_CONTRACTS = 5_000_000;

    private static final int BYTES_PER_CONTRACT = 170;
    private static final int MOST_HIDDEN_BYTES = 1 << 16;
    private static final int BYTES_PER_ELEMENT = 100;
    private static final byte[] ZIP_START = {'P', 'K', 3, 4};
    private static final byte[] GZIP_START = {0x1f, (byte) 0x8b};
    private static final Set<String> PRODUCTS = Set.of("futPf", "oopPf", "oofPf", "ooePf");

    private final XmlCursor xml;
    private final List<Unlinked> unlinked = new ArrayList<>();
    private final IntConsumer memory;
    private final Set<Integer> classesWithArrays = new HashSet<>();
    private final Map<ContractId, String> periodsOfFutures = new HashMap<>();
    private int contracts;

    private record ContractId(Product product, String id) {}

    /** A series whose combined commodity is not known yet, since those come last in a file. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Unlinked(
            Product product,
            String type,
            String name,
            long size,
            long price,
            List<ContractId> underlyings,
            long[] cells) {}

    private SpanReader(InputStream in, long mostBytes, IntConsumer memory) throws XMLStreamException {
        this.memory = memory;
        xml = new XmlCursor(new Bounded(in, mostBytes));
    }

    /** Throws {@link InvalidInputException} unless the whole file can be read. The caller closes the stream. */
    public static SpanFile read(InputStream source) throws IOException {
        return read(source, SpanReading.MAINTENANCE);
    }

    /** The same for one of the file's rate classes. A file whose classes leave the maintenance requirement unclear needs this. */
    public static SpanFile read(InputStream source, int rateClass) throws IOException {
        return read(source, rateClass, _ -> {});
    }

    /** The same. {@code memory} is told roughly how many more bytes of heap are being kept, and may throw to stop the reading. */
    public static SpanFile read(InputStream source, int rateClass, IntConsumer memory) throws IOException {
        return read(source, rateClass, MOST_BYTES, memory);
    }

    static SpanFile read(InputStream source, int rateClass, long mostBytes, IntConsumer memory) throws IOException {
        InputStream in = new BufferedInputStream(source);
        in.mark(ZIP_START.length);
        byte[] start = in.readNBytes(ZIP_START.length);
        in.reset();
        if (Arrays.equals(Arrays.copyOf(start, GZIP_START.length), GZIP_START)) {
            throw new InvalidInputException("the SPAN file is gzipped: unpack it, or zip it instead");
        }
        try {
            if (!Arrays.equals(start, ZIP_START)) {
                return new SpanReader(in, mostBytes, memory).file(rateClass);
            }
            ZipInputStream zip = new ZipInputStream(in);
            if (!nextFile(zip)) {
                throw new InvalidInputException("the archive has no file");
            }
            SpanFile file = new SpanReader(zip, mostBytes, memory).file(rateClass);
            if (nextFile(zip)) {
                throw new InvalidInputException("the archive has more than one file");
            }
            return file;
        } catch (XMLStreamException | DateTimeParseException | ZipException | EOFException e) {
            throw new InvalidInputException("the SPAN file is not XML, or is damaged or cut short: "
                    + String.valueOf(e.getMessage()).replace('\n', ' '));
        }
    }

    /** Passes over folders, and the hidden files that macOS adds to an archive. */
    private static boolean nextFile(ZipInputStream zip) throws IOException {
        for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
            if (!entry.isDirectory()
                    && !entry.getName().startsWith(".", entry.getName().lastIndexOf('/') + 1)) {
                return true;
            } else if (zip.skip(MOST_HIDDEN_BYTES) == MOST_HIDDEN_BYTES) {
                throw new InvalidInputException("the archive has a large hidden file");
            }
        }
        return false;
    }

    private SpanFile file(int rateClass) throws XMLStreamException {
        if (!xml.nextChild() || !xml.name().equals("spanFile")) {
            throw new InvalidInputException("this is not a SPAN file: it does not start with <spanFile>");
        }
        Element root = walk();
        // Reading on to the end checks that nothing follows, and an archive's checksum.
        var _ = xml.nextChild();
        if (!root.one("fileFormat").text().equals("4.00")) {
            throw root.one("fileFormat").refusal("is not 4.00");
        }
        Element time = root.one("pointInTime");
        Element house = time.one("clearingOrg");
        Parameters parameters =
                new Parameters(house, new RateClasses(house.all("pbRateDef").toList(), rateClass, classesWithArrays));
        Map<Product, Link> links = parameters.links();
        // A product that is in no combined commodity is left out.
        List<SpanSeries> series = new ArrayList<>();
        List<Basis> bases = new ArrayList<>();
        for (Unlinked each : unlinked) {
            Link link = links.get(each.product);
            if (link != null) {
                series.add(linked(each, link));
                bases.add(basisOf(each, link));
            }
        }
        if (series.isEmpty()) {
            throw new InvalidInputException(
                    "the SPAN file has no future or option with a risk array of rate class 1 and a combined commodity");
        }
        LocalDate date = LocalDate.parse(time.one("date").text(), DateTimeFormatter.BASIC_ISO_DATE);
        return new SpanFile(
                new SpanHeader(
                        house.one("ec").text(),
                        date,
                        root.one("created").text(),
                        SpanHeader.usuallyValidThrough(date),
                        parameters.pairedScenarios()),
                parameters.commodities(),
                parameters.interSpreads(),
                series,
                new SpanReading(rateClass, bases));
    }

    /** Builds everything but the exchanges, which hold nearly all of a file. */
    private Element walk() throws XMLStreamException {
        Element parent = xml.open();
        while (xml.nextChild()) {
            switch (xml.name()) {
                case "pointInTime", "clearingOrg", "interSpreads" ->
                    parent.children().add(walk());
                case "exchange" -> exchange();
                case "definitions" -> xml.skip();
                default -> {
                    xml.readInto(parent);
                    memory.accept(BYTES_PER_ELEMENT
                            * (1
                                    + (int) parent.children()
                                            .getLast()
                                            .descendants()
                                            .count()));
                }
            }
        }
        return parent;
    }

    /** Other kinds of product are left out, so their holders are told that the file lacks the contract. */
    private void exchange() throws XMLStreamException {
        Element exchange = xml.open();
        while (xml.nextChild()) {
            if (xml.name().equals("exch")) {
                xml.readInto(exchange);
            } else if (PRODUCTS.contains(xml.name())) {
                product(exchange.one("exch").text());
            } else {
                xml.skip();
            }
        }
    }

    private void product(String exchange) throws XMLStreamException {
        Element product = xml.open();
        while (xml.nextChild()) {
            switch (xml.name()) {
                case "fut" -> {
                    Element future = xml.read();
                    if (future.has("cId")) {
                        periodsOfFutures.put(
                                new ContractId(
                                        new Product(
                                                exchange, product.one("pfId").text()),
                                        future.one("cId").text()),
                                future.one("pe").text());
                        memory.accept(BYTES_PER_CONTRACT);
                    }
                    Map<Long, List<long[]>> rows = new TreeMap<>();
                    addRow(future, future, rows);
                    addSeries(exchange, product, future, rows);
                }
                case "series" -> options(exchange, product);
                default -> xml.readInto(product);
            }
        }
    }

    private void options(String exchange, Element product) throws XMLStreamException {
        Element series = xml.open();
        Map<Long, List<long[]>> rows = new TreeMap<>();
        while (xml.nextChild()) {
            if (xml.name().equals("opt")) {
                addRow(series, xml.read(), rows);
            } else {
                xml.readInto(series);
            }
        }
        addSeries(exchange, product, series, rows);
    }

    /** The rows are by the size that the contract itself states. One with no risk array is left out. */
    private void addRow(Element series, Element contract, Map<Long, List<long[]>> rows) {
        contract.all("ra").forEach(array -> {
            if (classesWithArrays.add(array.one("r").whole())) {
                memory.accept(BYTES_PER_ELEMENT);
            }
        });
        List<Element> arrays = contract.ofBaseRate("ra").toList();
        if (arrays.isEmpty()) {
            return;
        }
        List<Element> losses = arrays.getFirst().all("a").toList();
        if (arrays.size() > 1 || losses.size() != SpanSeries.SCENARIOS) {
            throw contract.refusal("needs one risk array of %d scenarios".formatted(SpanSeries.SCENARIOS));
        } else if (++contracts > MOST_CONTRACTS) {
            throw contract.refusal("is past the limit of " + MOST_CONTRACTS + " contracts");
        }
        memory.accept(BYTES_PER_CONTRACT);
        long[] row = new long[SpanSeries.WIDTH];
        row[0] = contract.name().equals("opt")
                ? SpanSeries.keyOf(kindOf(contract.one("o")), contract.one("k").scaled(Decimals.PLACES))
                : SpanSeries.keyOf(Kind.FUTURE, 0);
        row[SpanSeries.DELTA] = arrays.getFirst().one("d").scaled(Decimals.PLACES);
        row[SpanSeries.DELTA_SCALE] = contract.scaledOf("sc", series.scaledOf("sc", Decimals.ONE));
        for (int scenario = 0; scenario < losses.size(); scenario++) {
            row[SpanSeries.FIRST_LOSS + scenario] = losses.get(scenario).scaled(SpanSeries.LOSS_PLACES);
        }
        rows.computeIfAbsent(stated(contract, "cvf"), _ -> new ArrayList<>()).add(row);
    }

    /** Zero if it is absent or empty. */
    private static long stated(Element parent, String child) {
        return parent.textOf(child, "").isEmpty() ? 0 : parent.scaledOf(child, 0);
    }

    private void addSeries(String exchange, Element product, Element series, Map<Long, List<long[]>> rowsBySize) {
        String name = String.join(
                ":", exchange, product.one("pfCode").text(), series.one("pe").text());
        Product owner = new Product(exchange, product.one("pfId").text());
        long usualSize = stated(stated(series, "cvf") == 0 ? product : series, "cvf");
        List<ContractId> underlyings = product.name().equals("oofPf")
                ? series.all("undC")
                        .map(each -> new ContractId(
                                new Product(each.textOf("exch", exchange), each.textOf("pfId", "")),
                                each.textOf("cId", "")))
                        .toList()
                : List.of();
        memory.accept(BYTES_PER_ELEMENT * (1 + underlyings.size()));
        rowsBySize.forEach((size, rows) -> rows.stream()
                .sorted(Comparator.comparingLong(row -> row[0]))
                .gather(Gatherers.windowFixed(SpanSeries.MOST_CONTRACTS))
                .forEach(piece -> unlinked.add(new Unlinked(
                        owner,
                        product.name(),
                        name,
                        size == 0 ? usualSize : size,
                        stated(series, "p"),
                        underlyings,
                        piece.stream().flatMapToLong(Arrays::stream).toArray()))));
    }

    private static SpanSeries linked(Unlinked series, Link link) {
        long[] cells = series.cells;
        Long scale = link.deltaScale();
        boolean isDerived = link.factor().compareTo(BigDecimal.ONE) != 0;
        for (int at = 0; at < cells.length; at++) {
            if (scale != null && at % SpanSeries.WIDTH == SpanSeries.DELTA_SCALE) {
                cells[at] = scale;
            } else if (isDerived && at % SpanSeries.WIDTH >= SpanSeries.FIRST_LOSS) {
                BigInteger loss = link.factor()
                        .multiply(BigDecimal.valueOf(cells[at]))
                        .setScale(0, RoundingMode.HALF_EVEN)
                        .unscaledValue();
                if (loss.bitLength() >= Long.SIZE) {
                    throw new InvalidInputException("a risk array of " + series.name + " is too large");
                }
                cells[at] = loss.longValue();
            }
        }
        return new SpanSeries(series.name, link.commodity(), cells);
    }

    /** An option on a future is spread in that future's month, which a serial or mid-curve option does not share. */
    private Basis basisOf(Unlinked series, Link link) {
        String period = series.underlyings.size() == 1 ? periodsOfFutures.get(series.underlyings.getFirst()) : null;
        List<String> lacking = List.of();
        if (period == null && !series.underlyings.isEmpty()) {
            lacking = List.of("an option on anything but one future of the file");
        } else if (series.type.equals("oopPf") && !Set.of("", "PERIOD").contains(link.deltaMethod())) {
            lacking = List.of("oopDeltaMeth " + link.deltaMethod());
        }
        return new Basis(series.size, series.price, period, lacking);
    }

    private static Kind kindOf(Element right) {
        return switch (right.text()) {
            case "C" -> Kind.CALL;
            case "P" -> Kind.PUT;
            default -> throw right.refusal("is neither C nor P");
        };
    }

    /** Limits the unpacked size. It ignores the parser's close, as an archive is read on after its entry. */
    private static final class Bounded extends FilterInputStream {
        private final long most;
        private long count;

        Bounded(InputStream in, long most) {
            super(in);
            this.most = most;
        }

        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
            int read = super.read(bytes, offset, length);
            count += Math.max(0, read);
            if (count > most) {
                throw new InvalidInputException("the SPAN file is past the limit of " + most + " bytes");
            }
            return read;
        }

        @Override
        public void close() {}
    }
}
