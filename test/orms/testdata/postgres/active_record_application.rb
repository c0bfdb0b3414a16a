require "active_record"

$stdout.sync = true
ActiveRecord::Base.establish_connection(ENV.fetch("DATABASE_URL"))
ActiveRecord::Migration.verbose = false

class Customer < ActiveRecord::Base
  has_many :invoices
end

class Invoice < ActiveRecord::Base
  belongs_to :customer
end

ActiveRecord::Schema.define(version: 1) do
  create_table :customers do |table|
    table.string :name, null: false, index: { unique: true }
    table.jsonb :details, null: false, default: {}
  end
  create_table :invoices do |table|
    table.references :customer, null: false, foreign_key: { on_delete: :cascade }
    table.decimal :amount, precision: 12, scale: 2, null: false
  end
end

Customer.create!(name: "Nordfracht", details: { port: "Hamburg" }).invoices.create!([{ amount: "100.10" }, { amount: "200.20" }])
begin
  Customer.create!(name: "Nordfracht")
rescue ActiveRecord::RecordNotUnique
  puts "duplicate refused"
end
Customer.upsert({ name: "Nordfracht", details: { port: "Rotterdam" } }, unique_by: :name)

customer = Customer.find_by!(name: "Nordfracht")
customer.with_lock do
  customer.invoices.create!(amount: "300.30")
  puts "waiting"
  $stdin.gets
  customer.invoices.create!(amount: "400.41")
end

ActiveRecord::Schema.define(version: 2) do
  add_column :invoices, :status, :text, null: false, default: "open"
  add_index :invoices, :status, algorithm: :concurrently
end
Invoice.reset_column_information
Invoice.joins(:customer).where(amount: ...250).update_all(status: "paid")
puts "#{customer.reload.details["port"]} #{customer.invoices.where(status: "open").sum(:amount).to_s("F")}"
puts Invoice.column_names.sort.join(" ")
