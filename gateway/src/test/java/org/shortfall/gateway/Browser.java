package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.assertj.core.api.ListAssert;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Headless Chromium from the PATH. Nothing is downloaded. */
final class Browser implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final String VISIBLE_TEXTS = """
            return [...document.querySelectorAll(arguments[0])]
                .filter(node => node.checkVisibility())
                .map(node => node.innerText.replace(/\\s+/g, ' ').trim());""";
    private static final String OVERFLOWING = """
            return [...document.querySelectorAll(arguments[0])]
                .filter(node => node.scrollWidth > node.clientWidth
                    || (node.matches('.name, #cluster *') && node.scrollHeight > node.clientHeight + 2))
                .map(node => node.id || node.className || node.tagName);""";
    private static final String LISTED_ADDRESSES = """
            const within = root => [...root.querySelectorAll('*')]
                .flatMap(node => node.shadowRoot ? within(node.shadowRoot) : node.href ?? []);
            setTimeout(() => arguments[0](within(document).filter(href => `${href}`.includes('127.0.0.1') || `${href}`.includes('localhost'))), 1000);""";

    /** Selenium warns that it has no DevTools bindings for this browser, and the tests use none. */
    private static final Logger DEVTOOLS_LOG = Logger.getLogger("org.openqa.selenium");

    final ChromeDriver driver;

    /** Skips the calling test if there is no browser, except in CI, where it fails. */
    Browser() {
        Optional<File> chromium = onPath("chromium", "chromium-browser", "google-chrome");
        Optional<File> chromedriver = onPath("chromedriver");
        if (chromium.isEmpty() || chromedriver.isEmpty()) {
            String why = "The console's tests need chromium and chromedriver on the PATH"
                    + " (on Debian: apt install chromium chromium-driver)";
            assertThat(System.getenv("CI")).withFailMessage(why).isNotEqualTo("true");
            System.err.println(why + ", so they are skipped.");
            assumeTrue(false, why);
        }
        DEVTOOLS_LOG.setLevel(Level.SEVERE);
        ChromeOptions options = new ChromeOptions()
                .setBinary(chromium.orElseThrow())
                .addArguments("--headless", "--window-size=1440,900", "--disable-gpu", "--disable-quic")
                .addArguments("--disable-background-networking", "--disable-component-update", "--disable-sync");
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        driver = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(chromedriver.orElseThrow())
                        .build(),
                options);
    }

    /** Always loads the page afresh, even if only the fragment differs. */
    void open(String url) {
        driver.get("about:blank");
        driver.get(url);
    }

    /** Opens the console with no token in the tab, and types this one into its form. */
    void signIn(String url, String token) {
        open(url);
        driver.executeScript("sessionStorage.clear()");
        open(url);
        submit("#sign-in input", token);
    }

    /** The addresses on the browser's own page of history, once it lists any. It leaves the page that was open. */
    List<String> history() {
        long startNs = System.nanoTime();
        while (System.nanoTime() - startNs < PATIENCE.toNanos()) {
            driver.get("chrome://history");
            if (driver.executeAsyncScript(LISTED_ADDRESSES) instanceof List<?> found && !found.isEmpty()) {
                return found.stream().map(String::valueOf).toList();
            }
        }
        throw new IllegalStateException("The browser lists no history");
    }

    WebElement find(String selector) {
        await(selector, texts -> texts.isNotEmpty());
        return driver.findElement(By.cssSelector(selector));
    }

    void type(String selector, String text) {
        WebElement field = find(selector);
        field.clear();
        field.sendKeys(text);
    }

    void submit(String selector, String text) {
        type(selector, text + Keys.ENTER);
    }

    /** Waits until the visible elements that match have exactly these texts. */
    void sees(String selector, String... texts) {
        await(selector, shown -> shown.containsExactly(texts));
    }

    void seesPart(String selector, String part) {
        await(selector, shown -> shown.singleElement().asString().contains(part));
    }

    void await(String selector, Consumer<ListAssert<String>> check) {
        long startNs = System.nanoTime();
        while (true) {
            try {
                check.accept(assertThat(texts(selector)).as(selector));
                return;
            } catch (AssertionError notYet) {
                if (System.nanoTime() - startNs > PATIENCE.toNanos()) {
                    throw notYet;
                }
                driver.executeAsyncScript("setTimeout(arguments[0], 50)");
            }
        }
    }

    /** Those that match and hold more than they show: sideways, or for a name or the nodes, downwards too. */
    List<String> overflowing(String selector) {
        return run(OVERFLOWING, selector);
    }

    /** What the page has logged since the last call, less the failed calls that the tests bring about. */
    List<String> complaints() {
        return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
                .map(LogEntry::getMessage)
                .filter(message -> !message.contains("Failed to load resource"))
                .toList();
    }

    @Override
    public void close() {
        driver.quit();
    }

    List<String> texts(String selector) {
        return run(VISIBLE_TEXTS, selector);
    }

    private List<String> run(String script, String selector) {
        List<?> texts = (List<?>) Objects.requireNonNull(driver.executeScript(script, selector));
        return texts.stream().map(String::valueOf).toList();
    }

    private static Optional<File> onPath(String... names) {
        return Stream.of(System.getenv("PATH").split(File.pathSeparator))
                .flatMap(folder -> Stream.of(names).map(name -> new File(folder, name)))
                .filter(File::canExecute)
                .findFirst();
    }
}
