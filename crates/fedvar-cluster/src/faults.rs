//! Cuts and slow disks, in a cluster that was started with [`crate::ClusterOptions::injects_faults`].

use std::path::PathBuf;

use anyhow::{Context, Result};
use fedvar_api::status::ClusterStatus;
use fedvar_faults::InjectedFaults;
use fedvar_protocol::codec;

use crate::description::write_file_atomically;
use crate::{Cluster, Node, Role};

impl Node {
    pub(crate) fn get_fault_path(&self) -> PathBuf {
        self.log_path.with_extension("faults")
    }

    /// Returns the port to which other nodes connect.
    pub fn get_port(&self) -> Result<u16> {
        let address = self.rpc_address.as_ref().unwrap_or(&self.url).trim_end_matches('/');
        Ok(address.rsplit_once(':').with_context(|| format!("address {address} has no port"))?.1.parse()?)
    }
}

impl Cluster {
    /// Changes the faults of a node. They outlast its restarts.
    pub fn update_faults(&self, node_index: usize, update: impl FnOnce(&mut InjectedFaults)) -> Result<()> {
        let mut faults_by_node = self.faults.lock();
        let faults = faults_by_node.entry(node_index).or_default();
        update(faults);
        write_file_atomically(&self.get_description().nodes[node_index].get_fault_path(), &codec::encode(faults))
    }

    /// Cuts or heals the connections that the node at `source_index` opens to `port`.
    pub fn set_port_cut(&self, source_index: usize, port: u16, is_cut: bool) -> Result<()> {
        self.update_faults(source_index, |faults| {
            faults.cut_ports.remove(&port);
            faults.cut_ports.extend(is_cut.then_some(port));
        })
    }

    /// As [`Self::set_port_cut`], but the node's own bytes still arrive.
    pub fn set_response_cut(&self, source_index: usize, port: u16, is_cut: bool) -> Result<()> {
        self.update_faults(source_index, |faults| {
            faults.write_only_ports.remove(&port);
            faults.write_only_ports.extend(is_cut.then_some(port));
        })
    }

    /// Cuts or heals the links between the node at `node_index` and each other node of `other_indexes`.
    pub fn set_links_cut(&self, node_index: usize, other_indexes: &[usize], is_cut: bool) -> Result<()> {
        let nodes = &self.get_description().nodes;
        for &other_index in other_indexes.iter().filter(|&&index| index != node_index) {
            self.set_port_cut(node_index, nodes[other_index].get_port()?, is_cut)?;
            if nodes[other_index].role != Role::Site {
                self.set_port_cut(other_index, nodes[node_index].get_port()?, is_cut)?;
            }
        }
        Ok(())
    }

    pub async fn find_leader_index(&self) -> Result<usize> {
        let status: ClusterStatus = self.get_client().get_collection("status").await?;
        let leader = status.coordinators.iter().find(|coordinator| coordinator.is_leader).context("no leader")?;
        let mut nodes = self.get_description().nodes.iter();
        nodes.position(|node| node.rpc_address.as_ref() == Some(&leader.rpc_address)).context("unknown leader")
    }
}
