package io.kiloshard.tests.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariDataSource;
import io.kiloshard.tests.harness.TestCluster;
import jakarta.persistence.CascadeType;
import jakarta.persistence.Entity;
import jakarta.persistence.FetchType;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.GenerationType;
import jakarta.persistence.Id;
import jakarta.persistence.JoinColumn;
import jakarta.persistence.LockModeType;
import jakarta.persistence.ManyToOne;
import jakarta.persistence.OneToMany;
import jakarta.persistence.OptimisticLockException;
import jakarta.persistence.Version;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.flywaydb.core.Flyway;
import org.hibernate.SessionFactory;
import org.hibernate.boot.model.naming.PhysicalNamingStrategySnakeCaseImpl;
import org.hibernate.cfg.Configuration;
import org.hibernate.query.KeyedPage;
import org.hibernate.query.Order;
import org.hibernate.query.Page;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A small orders application on Hibernate, HikariCP and Flyway, with their default settings. */
class OrmApplicationTest {
  private static final Instant START = Instant.parse("2026-01-01T00:00:00Z");
  private static final int MERCHANT_ORDER_COUNT = 45;

  private static HikariDataSource pool;
  private static SessionFactory sessions;

  @Entity(name = "Merchant")
  static class Merchant {
    @Id @GeneratedValue Long id;
    String name;
  }

  @Entity(name = "Purchase")
  static class Purchase {
    @Id
    @GeneratedValue(strategy = GenerationType.IDENTITY)
    Long id;

    long buyerId;
    @ManyToOne Merchant merchant;
    String status = "new";
    Instant createdAt;
    @Version int version;

    @OneToMany(mappedBy = "purchase", cascade = CascadeType.ALL)
    List<Item> items = new ArrayList<>();
  }

  @Entity(name = "Item")
  static class Item {
    @Id
    @GeneratedValue(strategy = GenerationType.IDENTITY)
    Long id;

    @ManyToOne(fetch = FetchType.LAZY)
    @JoinColumn(name = "purchase_id")
    Purchase purchase;

    long priceCents;
  }

  @BeforeAll
  static void startApplication() {
    TestCluster cluster = TestCluster.getShared();
    pool = new HikariDataSource();
    pool.setJdbcUrl(cluster.getJdbcUrl(0));
    pool.setUsername(cluster.getUser().name());
    pool.setPassword(cluster.getUser().password());
    pool.setSchema("shop");
    assertThat(createFlyway().migrate().migrationsExecuted).isEqualTo(2);
    var configuration =
        new Configuration()
            .addAnnotatedClasses(Merchant.class, Purchase.class, Item.class)
            .setPhysicalNamingStrategy(new PhysicalNamingStrategySnakeCaseImpl())
            .setProperty("hibernate.hbm2ddl.auto", "validate");
    configuration.getProperties().put("jakarta.persistence.nonJtaDataSource", pool);
    sessions = configuration.buildSessionFactory();
  }

  @AfterAll
  static void stopApplication() {
    sessions.close();
    pool.close();
  }

  @Test
  void repeatedMigrationChangesNothing() {
    assertThat(createFlyway().migrate().migrationsExecuted).isZero();
  }

  @Test
  void pagesAMerchantsOrdersByOffsetAndByKey() {
    List<Long> expectedIds = placeOrders("pager", MERCHANT_ORDER_COUNT).reversed();
    sessions.inTransaction(
        session -> {
          Merchant merchant = session.find(Purchase.class, expectedIds.getFirst()).merchant;
          assertThat(
                  session
                      .createQuery(
                          "from Purchase p join fetch p.merchant where p.merchant = ?1 order by p.createdAt desc, p.id desc",
                          Purchase.class)
                      .setParameter(1, merchant)
                      .setFirstResult(20)
                      .setMaxResults(20)
                      .list())
              .extracting(purchase -> purchase.id)
              .isEqualTo(expectedIds.subList(20, 40));

          var query =
              session
                  .createSelectionQuery("from Purchase where merchant = :merchant", Purchase.class)
                  .setParameter("merchant", merchant);
          assertThat(query.getResultCount()).isEqualTo(MERCHANT_ORDER_COUNT);
          var pagedIds = new ArrayList<Long>();
          KeyedPage<Purchase> page =
              Page.first(20)
                  .keyedBy(
                      List.of(
                          Order.desc(Purchase.class, "createdAt"),
                          Order.desc(Purchase.class, "id")));
          while (page != null) {
            var result = query.getKeyedResultList(page);
            result.getResultList().forEach(purchase -> pagedIds.add(purchase.id));
            page = result.getNextPage();
          }
          assertThat(pagedIds).isEqualTo(expectedIds);
        });
  }

  @Test
  void detectsAConcurrentUpdate() {
    long id = placeOrders("updater", 1).getFirst();
    assertThatThrownBy(
            () ->
                sessions.inTransaction(
                    session -> {
                      session.find(Purchase.class, id).status = "cancelled";
                      sessions.inTransaction(
                          other ->
                              other.find(Purchase.class, id, LockModeType.PESSIMISTIC_WRITE)
                                      .status =
                                  "paid");
                    }))
        .isInstanceOf(OptimisticLockException.class);
    sessions.inTransaction(
        session -> assertThat(session.find(Purchase.class, id).status).isEqualTo("paid"));
  }

  @Test
  void joinsAndDeletesChildRows() {
    List<Long> ids = placeOrders("joiner", 5);
    sessions.inTransaction(session -> session.remove(session.find(Purchase.class, ids.getFirst())));
    sessions.inTransaction(
        session ->
            assertThat(
                    session
                        .createQuery(
                            "select sum(i.priceCents) from Purchase p join p.items i where p.id in ?1",
                            Long.class)
                        .setParameterList(1, ids)
                        .getSingleResult())
                .isEqualTo(4 * 250));
  }

  private static Flyway createFlyway() {
    return Flyway.configure()
        .dataSource(pool)
        .schemas("shop")
        .locations("classpath:migrations")
        .load();
  }

  /** Returns the IDs of a new merchant's orders, oldest first. */
  private static List<Long> placeOrders(String merchantName, int orderCount) {
    return sessions.fromTransaction(
        session -> {
          var merchant = new Merchant();
          merchant.name = merchantName;
          session.persist(merchant);
          var ids = new ArrayList<Long>();
          for (int index = 0; index < orderCount; index++) {
            var purchase = new Purchase();
            purchase.buyerId = index;
            purchase.merchant = merchant;
            purchase.createdAt = START.plusSeconds(index);
            var item = new Item();
            item.purchase = purchase;
            item.priceCents = 250;
            purchase.items.add(item);
            session.persist(purchase);
            ids.add(purchase.id);
          }
          return ids;
        });
  }
}
