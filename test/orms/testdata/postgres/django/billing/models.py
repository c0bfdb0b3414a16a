from django.db import models


class Customer(models.Model):
    name = models.CharField(max_length=100, unique=True)
    details = models.JSONField()

    class Meta:
        db_table = "customers"


class Invoice(models.Model):
    customer = models.ForeignKey(Customer, models.CASCADE)
    amount = models.DecimalField(max_digits=12, decimal_places=2)
    status = models.TextField(default="open", db_index=True)

    class Meta:
        db_table = "invoices"
