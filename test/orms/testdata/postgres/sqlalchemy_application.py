import os
from decimal import Decimal

import sqlalchemy as sa
from alembic.migration import MigrationContext
from alembic.operations import Operations
from sqlalchemy import orm
from sqlalchemy.dialects import postgresql


class Base(orm.DeclarativeBase):
    pass


class Customer(Base):
    __tablename__ = "customers"
    id: orm.Mapped[int] = orm.mapped_column(primary_key=True)
    name: orm.Mapped[str] = orm.mapped_column(unique=True)
    details: orm.Mapped[dict] = orm.mapped_column(postgresql.JSONB)
    invoices: orm.Mapped[list["Invoice"]] = orm.relationship()


class Invoice(Base):
    __tablename__ = "invoices"
    id: orm.Mapped[int] = orm.mapped_column(sa.Identity(), primary_key=True)
    customer_id: orm.Mapped[int] = orm.mapped_column(sa.ForeignKey("customers.id", ondelete="CASCADE"))
    amount: orm.Mapped[Decimal] = orm.mapped_column(sa.Numeric(12, 2))


engine = sa.create_engine(sa.make_url(os.environ["DATABASE_URL"]).set(drivername="postgresql+psycopg"))
Base.metadata.create_all(engine)
sessions = orm.sessionmaker(engine)
with sessions.begin() as session:
    session.add(Customer(name="Nordfracht", details={"port": "Hamburg"}, invoices=[Invoice(amount=Decimal(amount)) for amount in ["100.10", "200.20"]]))
    try:
        with session.begin_nested():
            session.add(Customer(name="Nordfracht", details={}))
    except sa.exc.IntegrityError:
        print("duplicate refused")
    upsert = postgresql.insert(Customer).values(name="Nordfracht", details={"port": "Rotterdam"})
    session.execute(upsert.on_conflict_do_update(index_elements=["name"], set_={"details": upsert.excluded.details}))

with sessions.begin() as session:
    customer = session.scalars(sa.select(Customer).where(Customer.details.has_key("port")).with_for_update()).one()
    customer.invoices.append(Invoice(amount=Decimal("300.30")))
    session.flush()
    input("waiting\n")
    customer.invoices.append(Invoice(amount=Decimal("400.41")))

with engine.begin() as connection:
    operations = Operations(MigrationContext.configure(connection))
    operations.add_column("invoices", sa.Column("status", sa.Text, nullable=False, server_default="open", index=True))
    invoices = sa.Table("invoices", sa.MetaData(), autoload_with=connection)
    connection.execute(invoices.update().where(invoices.c.amount < 250).values(status="paid"))
    unpaid = sa.select(sa.func.sum(invoices.c.amount)).where(invoices.c.customer_id == Customer.id, invoices.c.status == "open").scalar_subquery()
    print(*connection.execute(sa.select(Customer.details["port"].astext, unpaid)).one())
    print(*sorted(invoices.columns.keys()))
